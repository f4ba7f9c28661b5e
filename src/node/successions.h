#pragma once

#include <map>
#include <memory>

#include "node/heir.h"
#include "node/shard.h"

namespace perdure::node {

/// The shards that this node rehearses, since it is likely to own them soon: their owners have gone
/// quiet and it is next in line, or mean to hand them over; or it was their last owner and has just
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
  /// Rehearses a shard whose latest ballot is `self`'s, until another node has a later one. So the
  /// restores need not wait for the slowest voter's start.
  void expect_again(ShardId shard, NodeId self);
  /// Called a few times a second.
  void tick();
  /// For a shard that is now owned. Null unless it is being rehearsed.
  [[nodiscard]] std::unique_ptr<Shard> take(ShardId shard);

 private:
  struct Succession {
    /// Null while its log is being read.
    std::unique_ptr<Shard> shard;
    /// This node, if it was the last owner.
    std::optional<NodeId> last_owner;
    /// Null unless the move is planned.
    std::unique_ptr<Heir> heir;
    Hold deadline;
    Lifetime lifetime;
  };

  /// Null if the log is empty, or too long.
  Succession* rehearse(ShardId shard);
  [[nodiscard]] bool has_latest_ballot(ShardId shard, NodeId node) const;

  process::Facilities& facilities_;
  Admission& admission_;
  std::map<ShardId, Succession> successions_;
  Instant wary_until_ = Instant::min();
};

}  // namespace perdure::node
