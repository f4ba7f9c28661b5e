#pragma once

#include <compare>
#include <cstdint>
#include <vector>

#include "base/id.h"
#include "store/wire.pb.h"

namespace perdure::store {

/// A ballot is a round and, in its last five digits, the node that took it, so no two nodes ever
/// take the same one.
inline constexpr std::uint64_t node_id_limit = 100'000;

constexpr NodeId node_of(Ballot ballot) { return NodeId{ballot.value() % node_id_limit}; }

constexpr Ballot ballot_after(Ballot ballot, NodeId node) {
  return Ballot{(ballot.value() / node_id_limit + 1) * node_id_limit + node.value()};
}

/// Two logs that hold one position agree up to it. The log with the greater head is the better.
struct Position {
  Ballot ballot;
  std::uint64_t index = 0;

  static Position from(const wire::Position& position) {
    return {Ballot{position.ballot()}, position.index()};
  }
  void copy_to(wire::Position* position) const {
    position->set_ballot(ballot.value());
    position->set_index(index);
  }
  friend auto operator<=>(const Position&, const Position&) = default;
};

inline std::vector<BlobId> blobs_of(const wire::Entry& entry) {
  std::vector<BlobId> ids;
  for (std::string_view rest = entry.blobs(); rest.size() >= sizeof(BlobId);
       rest.remove_prefix(sizeof(BlobId))) {
    ids.push_back(*BlobId::parse(rest.substr(0, sizeof(BlobId))));
  }
  return ids;
}

/// About what an entry takes in a message, for budgets.
inline std::size_t weight_of(const wire::Entry& entry) {
  return entry.payload().size() + entry.blobs().size() + 16;
}

}  // namespace perdure::store
