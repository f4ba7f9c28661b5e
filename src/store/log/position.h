#pragma once

#include <compare>
#include <cstdint>

#include "base/id.h"
#include "store/wire.pb.h"

namespace perdure::store {

/// A ballot is a round and, in its last five digits, the node that took it, so no two nodes ever
/// take the same one.
inline constexpr std::uint64_t node_id_limit = 100'000;

/// More elections than a shard can have had without one of its replicas hearing of them.
inline constexpr std::uint64_t unseen_rounds = 1'000'000'000;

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

}  // namespace perdure::store
