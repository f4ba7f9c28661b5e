#include "dashboard/server_moves.h"

#include "dashboard/shard_map.h"

namespace perdure::dashboard {

void ServerMoves::follow(const site::ReplicatedServers& servers, const std::set<NodeId>& stopped,
                         Instant now) {
  for (const auto& [name, server] : servers) {
    if (!server.node || !server.serves()) continue;
    Place& place = places_.try_emplace(name, Place{*server.node}).first->second;
    if (place.node == *server.node) continue;
    const bool is_failover =
        !stopped.contains(place.node) && std::ranges::any_of(server.copies, [&](const auto& copy) {
          return copy.node == place.node && copy.state != "whole";
        });
    place = {*server.node, place.moves + 1, place.node, now, is_failover};
  }
}

Json ServerMoves::json(const std::string& server, Instant now) const {
  const auto found = places_.find(server);
  if (found == places_.end() || found->second.moves == 0) return {};
  const Place& place = found->second;
  return {{"count", place.moves},
          {"from", name_of(place.from)},
          {"ago_s", rounded_s(now - place.at)},
          {"is_failover", place.is_failover}};
}

}  // namespace perdure::dashboard
