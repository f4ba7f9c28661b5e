#pragma once

#include <set>

#include "dashboard/json.h"
#include "site/status/replicated_servers.h"

namespace perdure::dashboard {

/// The changes of node that this dashboard has seen each replicated server make.
class ServerMoves {
 public:
  /// `stopped` has the nodes that were told to stop.
  void follow(const site::ReplicatedServers& servers, const std::set<NodeId>& stopped, Instant now);
  /// Their count and the latest, or null.
  [[nodiscard]] Json json(const std::string& server, Instant now) const;

 private:
  struct Place {
    NodeId node;
    std::size_t moves = 0;
    /// These are of the latest. It was a failover if the copy that it left was not whole,
    /// unless its node was stopped.
    NodeId from;
    Instant at;
    bool is_failover = false;
  };
  std::map<std::string, Place> places_;
};

}  // namespace perdure::dashboard
