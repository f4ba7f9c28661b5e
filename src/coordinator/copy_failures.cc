#include "coordinator/copy_failures.h"

#include "store/log/config.h"

namespace perdure::coordinator {

void CopyFailures::observe(const Survey& survey, Instant now) {
  for (const ShardView& shard : survey.shards) {
    for (const std::uint64_t node : shard.status.failing()) note(shard, NodeId{node}, now);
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

void CopyFailures::note(const ShardView& shard, NodeId node, Instant now) {
  spells_.try_emplace({shard.config().shard(), node}, now).first->second.last_seen = now;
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

void CopyFailures::save(Notes& notes, Ages ages) const {
  for (const auto& [place, spell] : spells_) {
    Notes::CopyFailure& noted = *notes.add_copy_failures();
    noted.set_shard(place.first);
    noted.set_node(place.second.value());
    noted.set_began_ms(ages.of(spell.began));
    noted.set_last_seen_ms(ages.of(spell.last_seen));
  }
}

void CopyFailures::recall(const Notes& notes, Ages ages) {
  for (const Notes::CopyFailure& noted : notes.copy_failures()) {
    spells_[{noted.shard(), NodeId{noted.node()}}] = {ages.instant(noted.began_ms()),
                                                      ages.instant(noted.last_seen_ms())};
  }
}

}  // namespace perdure::coordinator
