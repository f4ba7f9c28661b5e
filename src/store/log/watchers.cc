#include "store/log/watchers.h"

#include <algorithm>
#include <ranges>

namespace perdure::store {
namespace {

/// One may be lost together with the owner.
constexpr std::size_t watchers_per_shard = 2;

}  // namespace

bool add_watchers(const ShardConfig& config, const Roster& roster, NodeId owner, Nodes& watchers) {
  Nodes followers = roster.voters();
  std::erase(followers, owner);
  const auto is_there = [&](NodeId node) {
    const Report* report = roster.find(node);
    return report != nullptr && report->proven;
  };
  if (!config.next().empty() || !std::ranges::all_of(followers, is_there)) return false;
  std::ranges::stable_partition(
      followers, [&](NodeId node) { return std::ranges::count(watchers, node) > 0; });
  std::ranges::copy(followers | std::views::take(watchers_per_shard), std::back_inserter(watchers));
  return true;
}

}  // namespace perdure::store
