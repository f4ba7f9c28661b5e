// Listing the processes of shards that have no owner.
#pragma once

#include "remote/client.h"

namespace perdure::health {

struct Ownerless {
  /// As their best replica remembers them. Each is stuck, and has no node.
  std::vector<remote::ProcessInfo> processes;
  /// The shards of which no running node has a replica.
  std::vector<ShardId> unknown;
};

/// To be sent to every node.
[[nodiscard]] remote::Request ownerless_request(const std::vector<ShardId>& shards,
                                                const std::string& pattern);
[[nodiscard]] Ownerless find_ownerless(const std::vector<ShardId>& shards,
                                       const remote::NodeReplies& replies);

}  // namespace perdure::health
