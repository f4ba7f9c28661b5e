#include "dashboard/shard_map.h"

#include <algorithm>

namespace perdure::dashboard {

void ShardMap::on_answer(NodeId node, const remote::Reply& survey, Instant now) {
  Claims claimed;
  for (const remote::Reply::OwnedShard& claim : survey.shards()) {
    if (claim.shard() >= shards_.size()) continue;
    claimed[claim.shard()] = claim.ballot();
    Shard& shard = shards_[claim.shard()];
    // A node that has been replaced may not know it yet.
    if (!shard.unowned_since && claim.ballot() < shard.ballot) continue;
    shard = {.node = node,
             .ballot = claim.ballot(),
             .is_inherited = claim.inherited(),
             .tally = claim.tally()};
  }
  for (const auto& [shard, ballot] : claims_[node]) {
    if (!claimed.contains(shard)) release(node, shard, now);
  }
  claims_[node] = std::move(claimed);
}

ShardMap::Claims ShardMap::on_silence(NodeId node, Instant since) {
  auto claim = claims_.extract(node);
  if (!claim) return {};
  for (const auto& [shard, ballot] : claim.mapped()) release(node, shard, since);
  return std::move(claim.mapped());
}

bool ShardMap::is_superseded(NodeId node) const {
  return answers(node) && std::ranges::any_of(claims_.at(node), [&](const auto& claim) {
           return shards_[claim.first].node != node;
         });
}

void ShardMap::release(NodeId node, std::size_t shard, Instant now) {
  Shard& held = shards_[shard];
  if (held.node == node && !held.unowned_since) held.unowned_since = now;
}

}  // namespace perdure::dashboard
