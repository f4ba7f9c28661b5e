#pragma once

#include <map>

#include "coordinator/survey.h"

namespace perdure::coordinator {

/// How full the nodes' disks will be, once the replicas that are being built are whole.
///
/// Nodes keep one copy of a blob for all their shards, so a shard's size is an estimate: the mean
/// replica's on its members, or its processes' memory if that is more. It leaves out the copies of
/// replicated volumes, so a newcomer's disk must be watched as well.
class DiskForecast {
 public:
  explicit DiskForecast(const Survey& survey);

  /// For a repair: it would have a little room left.
  [[nodiscard]] bool can_hold(NodeId node, const ShardView& shard) const;
  /// For balance: it would also be at most half full, or no fuller than the shard's other disks.
  [[nodiscard]] bool holds_easily(NodeId node, const ShardView& shard) const;
  void note_arrival(NodeId node, const ShardView& shard);

 private:
  struct Disk {
    double held_bytes = 0;
    /// What it holds and has room for. Others' files are no part of it.
    double usable_bytes = 0;
    double mean_replica_bytes = 0;
  };

  [[nodiscard]] double bytes_of(const ShardView& shard) const;
  /// 0 if its size is unknown.
  [[nodiscard]] double fullness(NodeId node, double more_bytes) const;

  std::map<NodeId, Disk> disks_;
};

}  // namespace perdure::coordinator
