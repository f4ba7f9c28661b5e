#pragma once

#include <functional>
#include <map>
#include <set>

#include "store/followed_shard.h"
#include "store/log/partners.h"
#include "store/log/refill_pace.h"
#include "store/peers/mesh.h"
#include "store/store.h"

namespace perdure::store {

/// What the replicas of one node share.
struct ReplicaContext {
  NodeId self;
  /// These three are of the present turn. At a beat, the records that nobody waits for leave too.
  /// At some beats, so does all that is for members which nobody waits for.
  Instant now;
  bool is_beat = false;
  bool feeds_all = false;
  CommitTime commit_time;

  Mesh& mesh;
  Lineage& lineage;
  BlobStore& blob_store;
  const DiskRoom& room;
  Owner& owner;
  /// Of the volume shards, or null.
  Follower* follower = nullptr;
  /// The nodes that are to own nothing.
  const std::set<NodeId>& drained;
  /// As in Options.
  bool is_old_copy = false;
  RefillPace pace{blob_store, commit_time};
  /// Asks for a `step` soon.
  std::function<void(ShardId)> stir;
  /// Runs before Owner::on_lost.
  std::function<void(ShardId)> on_resigned;
  std::function<void(ShardId)> on_members_changed;
  /// Why the disk takes no writes, or empty. One that is only full still takes the log's.
  std::string disk_trouble;
  ReadHealth read_health = ReadHealth::sound;
  /// For how long the disk has owed the answer to a write.
  Ticks write_ticks = 0;
  /// How long the last write of the log took.
  Ticks last_write_ticks = 0;
  /// As in Report, at the last tick.
  bool declines_offers = true;
  /// When each node was last offered a shard.
  std::map<NodeId, Instant> offered_at;
  /// The shards that this node leads whose spares are copying them, to stand in for a laggard.
  std::set<ShardId> copying_for_laggards;
  /// For how much longer no election may begin, as the site is being stopped.
  Ticks elections_held = 0;
  /// In how many of the shards that this node leads each node has a vote.
  std::map<NodeId, int> shards_shared;

  /// So that nobody counts on it, and spares or a member that is behind come in at once.
  [[nodiscard]] bool disk_hangs() const { return write_ticks >= stuck_ticks; }
};

inline constexpr const char* disk_cannot_read = "cannot read the blobs that it has just written";
inline constexpr const char* disk_does_not_answer = "the disk does not answer";

}  // namespace perdure::store
