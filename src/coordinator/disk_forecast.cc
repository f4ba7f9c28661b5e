#include "coordinator/disk_forecast.h"

#include <algorithm>

#include "coordinator/terrain.h"

namespace perdure::coordinator {
namespace {

/// The rest is for the next checkpoints, and for the error of an estimate.
constexpr double fullness_max = 0.85;
/// The other half is for a lost rack's replicas.
constexpr double easy_fullness = 0.5;

}  // namespace

DiskForecast::DiskForecast(const Survey& survey) {
  std::map<NodeId, int> replicas;
  std::map<NodeId, std::uint64_t> copy_bytes;
  for (const ShardView& shard : survey.shards) {
    for (const NodeId node : members_of(shard.config())) ++replicas[node];
    for (const NodeId node : store::voters(shard.config()))
      copy_bytes[node] += shard.status.copy_bytes();
  }
  for (const auto& [node, disk] : survey.disks) {
    if (disk.size_bytes() == 0) continue;
    const auto held_bytes = static_cast<double>(disk.held_bytes() + copy_bytes[node]);
    disks_[node] = {held_bytes, held_bytes + static_cast<double>(disk.room_bytes()) + 1,
                    static_cast<double>(disk.held_bytes()) / std::max(1, replicas[node])};
  }
  for (const ShardView& shard : survey.shards) {
    for (const NodeId node : store::participants(shard.config())) {
      if (!store::is_voter(shard.config(), node)) note_arrival(node, shard);
    }
  }
}

double DiskForecast::bytes_of(const ShardView& shard) const {
  return logged_bytes_of(shard) + static_cast<double>(shard.status.copy_bytes());
}

double DiskForecast::logged_bytes_of(const ShardView& shard) const {
  double mean_bytes = 0;
  for (const NodeId node : members_of(shard.config())) {
    if (!disks_.contains(node)) continue;
    mean_bytes = std::max(mean_bytes, disks_.at(node).mean_replica_bytes);
  }
  if (!shard.owner || !disks_.contains(*shard.owner)) return mean_bytes;
  const auto memory_bytes = static_cast<double>(shard.status.use().memory_bytes());
  return std::max(mean_bytes, std::min(memory_bytes, disks_.at(*shard.owner).held_bytes));
}

double DiskForecast::fullness(NodeId node, double more_bytes) const {
  if (!disks_.contains(node)) return 0;
  return (disks_.at(node).held_bytes + more_bytes) / disks_.at(node).usable_bytes;
}

bool DiskForecast::can_hold(NodeId node, const ShardView& shard) const {
  // A spare that stands in has the data already.
  const bool has_it = shard.status.needs_spares() && store::is_spare(shard.config(), node);
  return has_it ||
         (!shard.status.is_unmeasured() && fullness(node, bytes_of(shard)) <= fullness_max);
}

bool DiskForecast::holds_easily(NodeId node, const ShardView& shard) const {
  double limit = fullness_max;
  for (const NodeId member : members_of(shard.config()))
    limit = std::min(limit, fullness(member, 0));
  return !shard.status.is_unmeasured() &&
         fullness(node, bytes_of(shard)) <= std::max(limit, easy_fullness);
}

void DiskForecast::note_arrival(NodeId node, const ShardView& shard) {
  if (disks_.contains(node)) disks_.at(node).held_bytes += bytes_of(shard);
}

}  // namespace perdure::coordinator
