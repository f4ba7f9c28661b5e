#include "node/offers.h"

#include <spdlog/spdlog.h>

namespace perdure::node {
namespace {

using process::ReplayBarrier;

/// Its pace is that of the last so long.
constexpr Duration pace_time = 1s;
/// About twice what a member takes to resume a shard and be elected. An offer costs a second
/// restore and leaves the load uneven, so one that gains less is not made.
constexpr Duration good_time = 2s;
/// Of one shard. Most are refused at once.
constexpr int offers_max = 12;

/// By then a node that has just started has begun its own restores.
constexpr Duration start_time = 750ms;
constexpr int takers_behind_max = 2;
/// So that the quickest nodes do not become the fullest.
constexpr std::size_t taken_max = 2;
constexpr Duration taken_memory = 30s;

}  // namespace

void Offers::look(const std::vector<Shard*>& shards) {
  const Instant now = facilities_.loop.now();
  std::erase_if(taken_, [&](const auto& entry) { return entry.second <= now; });
  if (facilities_.replays.behind() < ReplayBarrier::crowd) {
    behind_.clear();
    progress_.clear();
    times_offered_.clear();
    return;
  }

  const std::map<ProcessId, int> before = std::exchange(behind_, {});
  Progress latest{now, progress_.empty() ? 0 : progress_.back().count};
  std::multimap<std::size_t, ShardId, std::greater<>> staying;
  std::size_t left = 0;
  for (Shard* shard : shards) {
    std::size_t count = 0;
    for (const Process* process : shard->awake()) {
      const ProcessId id = process->history().id();
      const int stages = process->stages_left();
      if (stages > 0) behind_[id] = stages;
      count += stages;
      if (const auto had = before.find(id); had != before.end())
        latest.count += std::max(had->second - stages, 0);
    }
    if (count == 0 || facilities_.store.is_offered(shard->log().shard())) continue;
    staying.emplace(count, shard->log().shard());
    left += count;
  }
  progress_.push_back(latest);
  while (progress_.size() > 1 && now - progress_[1].at >= pace_time) progress_.pop_front();
  if (now - progress_.front().at < pace_time) return;

  for (const auto& [count, shard] : staying) {
    if (left <= forecast()) return;
    if (times_offered_[shard] >= offers_max || !facilities_.store.offer(shard)) continue;
    spdlog::info("shard {}: offered, since {} restores and replays are left here, at {} in {} s",
                 shard.value(), left, forecast(), good_time / 1s);
    ++times_offered_[shard];
    left -= count;
  }
}

std::size_t Offers::forecast() const {
  const std::size_t count = progress_.back().count - progress_.front().count;
  return static_cast<std::size_t>(static_cast<std::int64_t>(count) * good_time /
                                  (progress_.back().at - progress_.front().at));
}

bool Offers::are_taken() const {
  return facilities_.loop.now() - started_at_ >= start_time &&
         facilities_.replays.behind() <= takers_behind_max && taken_.size() < taken_max;
}

bool Offers::take(ShardId shard) {
  if (!taken_.contains(shard) && !are_taken()) return false;
  taken_[shard] = facilities_.loop.now() + taken_memory;
  return true;
}

}  // namespace perdure::node
