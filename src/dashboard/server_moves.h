#pragma once

#include "dashboard/json.h"
#include "site/replicated_servers.h"

namespace perdure::dashboard {

/// The changes of node that this dashboard has seen each replicated server make.
class ServerMoves {
 public:
  void follow(const site::ReplicatedServers& servers, Instant now);
  /// Their count and the latest, or null.
  [[nodiscard]] Json json(const std::string& server, Instant now) const;

 private:
  struct Place {
    NodeId node;
    std::size_t moves = 0;
    /// These are of the latest. It was a failover if the copy that it left was not whole.
    NodeId from;
    Instant at;
    bool is_failover = false;
  };
  std::map<std::string, Place> places_;
};

}  // namespace perdure::dashboard
