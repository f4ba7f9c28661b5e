#pragma once

#include <map>

#include "coordinator/survey.h"

namespace perdure::coordinator {

/// How full the nodes' disks will be, once the replicas that are being built are whole.
///
/// Nodes keep one copy of a blob for all their shards, so a shard's size is an estimate: the mean
/// replica's on its members, or its processes' memory if that is more. To that come the copies of
/// replicated volumes, as their owner has measured them. A newcomer's disk must be watched as well.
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
    /// With the copies of its volume shards.
    double held_bytes = 0;
    /// What it holds and has room for. Others' files are no part of it.
    double usable_bytes = 0;
    double mean_replica_bytes = 0;
  };

  /// Of its log and blobs; and with its copies.
  [[nodiscard]] double logged_bytes_of(const ShardView& shard) const;
  [[nodiscard]] double bytes_of(const ShardView& shard) const;
  /// 0 if its size is unknown.
  [[nodiscard]] double fullness(NodeId node, double more_bytes) const;

  std::map<NodeId, Disk> disks_;
};

}  // namespace perdure::coordinator
