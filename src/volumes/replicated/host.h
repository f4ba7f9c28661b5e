#pragma once

#include "volumes/volume_log.h"

namespace perdure::volumes {

/// Runs the replicated volumes of a node's shards. src/hosting has it, since it needs the server
/// kit.
class Host {
 public:
  virtual ~Host() = default;

  /// As in store::FollowedShard.
  [[nodiscard]] virtual Instant unopposed_since(ShardId shard) const = 0;
  /// `log` lasts until `on_lost` has returned.
  virtual void on_owned(ShardId shard, Ballot ballot, VolumeLog& log) = 0;
  virtual void on_committed(ShardId shard) = 0;
  virtual void on_lost(ShardId shard) = 0;
  /// Takes every request for an owned shard, and passes on those that are for its log.
  virtual void serve(ShardId shard, const Request& request, VolumeLog::Respond respond) = 0;
  [[nodiscard]] virtual Listing list() const = 0;
};

}  // namespace perdure::volumes
