#include "coordinator/busy_servers.h"

#include <algorithm>
#include <ranges>

namespace perdure::coordinator {
namespace {

/// A busy shard uses this many cores, and this many times the median volume shard's.
constexpr double busy_cores = 0.25;
constexpr double busy_factor = 2;
/// A warm one reaches this part of that.
constexpr double warm_share = 0.7;
/// A very busy one uses this many times the median, which an ordinary one on a slow host does not.
/// A server's start must not pass for that either.
constexpr double very_busy_factor = 2.5;
constexpr int very_busy_surveys_min = 10;

}  // namespace

BusyServers::BusyServers(const Survey& survey, const Census& census) {
  std::vector<const ShardView*> shards;
  for (const ShardView& shard : survey.shards) {
    if (shard.owner && survey.is_volume_shard(shard.config().shard())) shards.push_back(&shard);
  }
  // On one host, no node is any better than another.
  if (shards.empty() || !survey.knows_sizes()) return;
  const auto cores_of = [&](const ShardView* shard) { return census.use_of(*shard).cores; };
  std::ranges::stable_sort(shards, std::greater{}, cores_of);
  const double median = cores_of(shards[shards.size() / 2]);
  const double busy = std::max(busy_cores, busy_factor * median);
  for (Rank rank = 0; rank < shards.size() && cores_of(shards[rank]) >= warm_share * busy; ++rank) {
    const store::ShardConfig& config = shards[rank]->config();
    warm_.insert(config.shard());
    if (cores_of(shards[rank]) < busy) continue;
    ranks_[config.shard()] = rank;
    const auto& coming = config.next().empty() ? config.members() : config.next();
    for (const std::uint64_t node : coming) holders_[NodeId{node}].insert(rank);
    homes_[NodeId{coming[0]}].insert(rank);
    if (cores_of(shards[rank]) < very_busy_factor * median ||
        census.uses.at(config.shard()).surveys < very_busy_surveys_min) {
      continue;
    }
    very_busy_.insert(config.shard());
    if (shards[rank]->owner == NodeId{coming[0]}) reserved_.insert(NodeId{coming[0]});
  }
}

bool BusyServers::is_in_the_way(const ShardView& shard, NodeId node) const {
  const auto busy = homes_.find(node);
  return shard.config().shard() < shard.config().shard_count() && busy != homes_.end() &&
         !busy->second.empty();
}

std::optional<Nodes> BusyServers::step_apart(const ShardView& shard, const Leeway& leeway) {
  if (!ranks_.contains(shard.config().shard())) return std::nullopt;
  const Rank rank = ranks_.at(shard.config().shard());
  Nodes members = members_of(shard.config());
  const NodeId home = members.front();
  const auto holds_a_busier = [&](NodeId node) { return *holders_.at(node).begin() < rank; };
  const bool shares_its_home = *homes_.at(home).begin() < rank;

  for (NodeId& member : std::views::drop(members, 1)) {
    const bool is_better = shares_its_home
                               ? homes_[member].empty()
                               : holds_a_busier(home) && holders_.at(member).size() == 1;
    if (!is_better || !leeway.may_be_home(member)) continue;
    homes_[home].erase(rank);
    homes_[member].insert(rank);
    std::swap(member, members.front());
    return members;
  }
  for (NodeId& member : std::views::drop(members, 1)) {
    if (!holds_a_busier(member)) continue;
    const std::optional<NodeId> newcomer = leeway.choose_newcomer(without(members, member));
    if (!newcomer) continue;
    holders_[member].erase(rank);
    holders_[*newcomer].insert(rank);
    member = *newcomer;
    return members;
  }
  return std::nullopt;
}

}  // namespace perdure::coordinator
