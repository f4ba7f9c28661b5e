#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>

#include "remote/client.h"

namespace perdure::remote {

inline constexpr std::string_view value_relay_service = "node.value/1";

/// Lets a caller read a shard's value through any node, though it cannot reach the shard's owner.
/// It keeps no copy, so each answer is the owner's, from after the request arrived.
class ValueRelay {
 public:
  ValueRelay(io::Loop& loop, io::Network& network, io::Port& port,
             const std::map<NodeId, io::Address>& nodes, std::uint64_t shard_count);

  /// A change hangs up on the callers, who ask again.
  void set_nodes(const std::map<NodeId, io::Address>& nodes);

 private:
  using Callers = std::list<std::shared_ptr<io::Link>>;

  void accept(std::unique_ptr<io::Link> link);
  void pass_on(Callers::iterator caller, std::string_view message);

  io::Loop& loop_;
  io::Network& network_;
  std::map<NodeId, io::Address> nodes_;
  std::uint64_t shard_count_;
  /// Made for the first request.
  std::optional<Client> client_;
  Callers callers_;
  Hold serving_;
};

}  // namespace perdure::remote
