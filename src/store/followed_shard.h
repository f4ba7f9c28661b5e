#pragma once

#include <map>
#include <optional>
#include <string>

#include "store/log/entry.h"
#include "store/store.h"

namespace perdure::store {

class Replica;

/// This node's replica of a volume shard, whose records every member applies. It is good for as
/// long as the store is.
class FollowedShard {
 public:
  explicit FollowedShard(Replica& replica) : replica_(&replica) {}

  [[nodiscard]] ShardId id() const;
  /// These two are as in ShardStatus.
  [[nodiscard]] const ShardConfig& config() const;
  [[nodiscard]] std::uint64_t era() const;
  /// This node has been removed or, as a spare, released. It is to keep nothing of the shard.
  [[nodiscard]] bool is_removed() const;
  /// This node, or the one that it follows.
  [[nodiscard]] std::optional<NodeId> owner() const;
  /// The node to which this one is handing the shard over.
  [[nodiscard]] std::optional<NodeId> heir() const;
  /// Enough members and spares are in touch, though they may have yet to catch up.
  [[nodiscard]] bool hears_quorum() const;

  /// The entries through this one have been trimmed.
  [[nodiscard]] LogIndex base() const;
  /// The entries through this one are committed, and are known to match an owner's log. It falls
  /// only when the replica is emptied.
  [[nodiscard]] LogIndex settled() const;
  /// After the base, through `settled`.
  [[nodiscard]] const Entry& at(LogIndex index) const;

  /// Tells the other members something that the store does not read. One that `stands_last` does so
  /// in every election. One that `is_failing` for long is replaced.
  void publish(std::string note, bool stands_last, bool is_failing);
  [[nodiscard]] bool is_failing(NodeId node) const;
  /// The latest note of each member, newcomer or spare that is in touch, this one included.
  [[nodiscard]] std::map<NodeId, Bytes> notes() const;
  /// The room that most members have, if those that are still being refilled count too, and those
  /// that may soon return.
  [[nodiscard]] std::uint64_t room_bytes_to_come() const;

  // The rest need this node to have been elected.

  /// While this holds, the spares keep what a member does.
  [[nodiscard]] bool needs_spares() const;
  /// No earlier owner has had a quorum's answer to anything that it sent after this time.
  [[nodiscard]] Instant unopposed_since() const;
  /// The last earlier ballot that can have owned the shard.
  [[nodiscard]] Ballot former_ballot() const;
  /// As in admin.proto.
  [[nodiscard]] Result<> hand_over(NodeId heir);
  /// Keeps a blob on this node past its record's trim. It is empty if the blob is not here.
  [[nodiscard]] Hold keep(BlobId id) const;

 private:
  Replica* replica_;
};

/// Applies the volume shards' records on one node.
class Follower {
 public:
  virtual ~Follower() = default;

  /// Anything about the shard may have changed. It comes with each commit, so it should only take
  /// note.
  virtual void on_news(FollowedShard shard) = 0;

  /// These two are asked of an owner. Whether that node has all that a member keeps beside the log:
  [[nodiscard]] virtual bool is_complete(ShardId shard, NodeId node) const = 0;
  /// Whether it has as much of that as this node.
  [[nodiscard]] virtual bool may_inherit(ShardId shard, NodeId node) const = 0;
  /// So is this: as ShardStatus.copy_bytes, if that is known yet.
  [[nodiscard]] virtual std::optional<std::uint64_t> copy_bytes(ShardId /*shard*/) { return 0; }
};

}  // namespace perdure::store
