#include "coordinator/copy_failures.h"

#include "store/log/config.h"

namespace perdure::coordinator {

void CopyFailures::observe(const Survey& survey, Instant now) {
  for (const ShardView& shard : survey.shards) {
    for (const std::uint64_t node : shard.status.failing()) {
      spells_.try_emplace({shard.config().shard(), NodeId{node}}, now).first->second.last_seen =
          now;
    }
  }
  std::erase_if(spells_, [&](const auto& entry) {
    const auto& [number, node] = entry.first;
    if (now - entry.second.last_seen >= quarantine_spans * patience_.quarantine) return true;
    if (number >= survey.shards.size()) return false;
    // Only a member can show that it has recovered.
    const ShardView& shard = survey.shards[number];
    return shard.owner && store::is_voter(shard.config(), node) && !shard.is_ailing(node) &&
           !shard.is_failing(node);
  });
}

bool CopyFailures::is_to_leave(const ShardView& shard, NodeId node) const {
  const auto spell = spells_.find({shard.config().shard(), node});
  return spell != spells_.end() &&
         spell->second.last_seen - spell->second.began >= patience_.repair &&
         2 * shard.status.failing_size() <= shard.config().members_size();
}

bool CopyFailures::has_failed_lately(const ShardView& shard, NodeId node) const {
  return spells_.contains({shard.config().shard(), node});
}

}  // namespace perdure::coordinator
