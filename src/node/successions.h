#pragma once

#include <map>
#include <memory>

#include "node/heir.h"
#include "node/shard.h"

namespace perdure::node {

/// The shards that this node rehearses, since it is likely to own them soon: their owners have gone
/// quiet and it is next in line, or mean to hand them over; or it is their home and has just
/// started.
class Successions {
 public:
  Successions(process::Facilities& facilities, Admission& admission)
      : facilities_(facilities), admission_(admission) {}

  /// As in store::Owner.
  void expect(ShardId shard);
  void call_off(ShardId shard);
  /// These two are Owner::on_asked_to_inherit and Owner::on_inheritance_off.
  void follow(ShardId shard, const store::HeirQuestion& question);
  void stop_following(ShardId shard) { successions_.erase(shard); }
  /// Rehearses a shard whose home is `self`, unless or until another node claims it. So the
  /// restores need not wait for the slowest voter's start.
  void expect_at_home(ShardId shard, NodeId self);
  /// Called a few times a second.
  void tick();
  /// For a shard that is now owned. Null unless it is being rehearsed.
  [[nodiscard]] std::unique_ptr<Shard> take(ShardId shard);

 private:
  struct Succession {
    /// Null while its log is being read.
    std::unique_ptr<Shard> shard;
    /// It was begun at the node's start.
    bool is_at_home = false;
    /// Null unless the move is planned.
    std::unique_ptr<Heir> heir;
    Hold deadline;
    Lifetime lifetime;
  };

  /// Null if the log is empty, or too long.
  Succession* rehearse(ShardId shard);

  process::Facilities& facilities_;
  Admission& admission_;
  std::map<ShardId, Succession> successions_;
  Instant wary_until_ = Instant::min();
};

}  // namespace perdure::node
