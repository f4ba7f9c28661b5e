#include "site/shard_health.h"

#include <algorithm>

#include "coordinator/placement.h"

namespace perdure::site {

ShardHealth judge_shards(const coordinator::NodeAdmin::Replies& replies, std::size_t shard_count) {
  ShardHealth health{.count = shard_count, .recorded_count = shard_count};
  std::vector<bool> owned(shard_count);
  std::vector<std::string> troubles(shard_count);
  for (const auto& [node, reply] : replies) {
    if (!reply) continue;
    for (const store::ShardStatus& status : reply->shards()) {
      const std::uint64_t shard = status.config().shard();
      health.recorded_count = status.config().shard_count();
      if (shard >= shard_count) continue;
      if (status.owned()) owned[shard] = true;
      if (status.disk_fails()) {
        health.trouble = fmt::format("node-{} {}", node.value(), status.trouble());
      }
      if (troubles[shard].empty() || !status.trouble().empty()) {
        troubles[shard] = fmt::format("node-{}: {}", node.value(),
                                      status.trouble().empty() ? "electing" : status.trouble());
      }
    }
  }

  health.owned = std::ranges::count(owned, true);
  const std::size_t first = std::find(owned.begin(), owned.end(), false) - owned.begin();
  if (health.recorded_count != shard_count) {
    health.trouble = coordinator::wrong_shard_count(health.recorded_count, shard_count).message;
  } else if (first < shard_count) {
    health.trouble =
        fmt::format("shard {} has no owner ({})", first,
                    troubles[first].empty() ? "no running node holds it" : troubles[first]);
  }
  return health;
}

}  // namespace perdure::site
