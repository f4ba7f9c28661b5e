#pragma once

#include <map>
#include <set>

#include "store/blobs/blob_store.h"
#include "store/blobs/pusher.h"
#include "store/log/position.h"
#include "store/peers/mesh.h"

namespace perdure::store {

/// The owner's side of Store::put_blob: brings a blob to a shard's other members, and waits until a
/// quorum has stored it. A new blob is pushed. It is offered if that cannot be done or fails, and
/// if the put is held for long, since only an offer makes a peer keep it.
///
/// No rule of safety rests on their answers. A replica that has lost the blob by the time that a
/// record names it fetches it again, and accepts the record only then.
class Replicator {
 public:
  /// What it asks about the shards that this node leads.
  struct Logs {
    /// As Tenure::progress_of.
    std::function<Position(ShardId, NodeId)> progress_of;
    /// Whether those nodes could commit a record, if only they had its blobs.
    std::function<bool(ShardId, std::span<const NodeId>)> is_quorum;
    /// A small checkpoint has waited for `laggard_ticks`, and only those could take its record.
    /// They stored it promptly.
    std::function<void(ShardId, std::span<const NodeId>)> on_held_up;
  };

  /// `wake` asks for a `step` soon.
  Replicator(const io::Loop& loop, NodeId self, Mesh& mesh, BlobStore& blob_store, Pusher& pusher,
             Logs logs, std::function<void()> wake);

  /// Calls `done` once a quorum of this node and `peers` has stored the blob. It waits for the rest
  /// too, since a record that reached one of them before its blob would hold up that log: briefly
  /// if it is urgent, and otherwise unless one has all but stopped. Once the put is due, it also
  /// leaves one replica behind, which may be this node's, and always the same one while that stays
  /// slow. It never leaves a peer that the log's quorum cannot do without. If such a peer is slow,
  /// it is *pressed* to store the blob ahead of most.
  Hold put(ShardId shard, std::vector<NodeId> peers, const Blob& blob, const PutHints& hints,
           Task done);
  /// Gives the shard's puts other peers.
  void redirect(ShardId shard, const std::vector<NodeId>& peers);
  /// Drops the callbacks of the shard's puts. Their Holds stay in force.
  void abandon(ShardId shard);

  void on_stored_here(BlobId id);
  /// A copy that the blob store believed in may turn out to be rotten, while a put still has the
  /// bytes.
  void on_missing_here(BlobId id);
  void on_stored_there(NodeId peer, BlobId id);
  void on_push_stored(NodeId peer, BlobId id);
  void on_unbuilt(NodeId peer, BlobId id);
  void on_push_refused(NodeId peer);
  void on_session(NodeId peer);

  /// Runs the callbacks that are due.
  void step();
  void tick();

 private:
  struct Put {
    ShardId shard;
    std::vector<NodeId> peers;
    Urgency urgency = Urgency::urgent;
    std::optional<Instant> due;
    /// These two are kept until the put is complete.
    Bytes bytes;
    Task done;
    /// When a quorum had the blob.
    std::optional<Ticks> quorum_at;
    /// The last tick for which it was put in `deadlines_`.
    Ticks deadline = 0;
    Ticks began = 0;
  };

  /// A peer that should have the blob.
  struct Target {
    std::size_t puts = 0;
    bool offered = false;
    bool stored = false;
    Ticks stored_at = 0;
  };

  struct Spread {
    std::map<std::uint64_t, Put> puts;
    std::map<NodeId, Target> targets;
    /// It has been held for so long that a peer must be asked to keep it.
    bool is_held_long = false;
    Ticks stored_here_at = 0;
  };

  [[nodiscard]] bool is_slow(NodeId peer) const;
  [[nodiscard]] std::vector<NodeId> slow_but_needed(const Put& put) const;
  [[nodiscard]] Position furthest_of(const Put& put, std::span<const NodeId> nodes) const;
  void tell_if_slow(BlobId id, const Put& put);
  void review_waits();
  void on_held_up(BlobId id, const Put& put, std::span<const NodeId> lacking);
  /// Without its bytes or a recipe, the blob is only offered.
  void send(const Transfer& transfer, const std::vector<NodeId>& peers);
  void offer(BlobId id, NodeId peer, Target& target);
  void offer_old_pushes();
  void withdraw(BlobId id, const std::vector<NodeId>& peers);
  void release(BlobId id, std::uint64_t number);
  /// The put's peers, and this node.
  [[nodiscard]] std::vector<NodeId> replicas_of(const Put& put) const;
  [[nodiscard]] std::vector<NodeId> replicas_lacking(BlobId id, const Put& put) const;
  [[nodiscard]] bool is_in_touch(NodeId node) const;
  [[nodiscard]] bool has_quorum(const Put& put, std::span<const NodeId> lacking) const;
  /// Of a blob that is being written here.
  void hurry_if_overdue(BlobId id);
  [[nodiscard]] bool may_leave_behind(const Put& put, std::span<const NodeId> awaited) const;
  [[nodiscard]] bool is_behind(NodeId peer) const;
  /// The others, if they are no further behind in the log than those.
  [[nodiscard]] std::vector<NodeId> stand_ins(const Put& put,
                                              std::span<const NodeId> lacking) const;
  /// Whether the record would have to wait for one of those, or for one that is further behind.
  [[nodiscard]] bool would_stall_log(const Put& put, std::span<const NodeId> lacking) const;
  void review_at(Ticks deadline, BlobId id, Put& put);
  bool is_due(BlobId id, Put& put);
  Task take_due_callback(BlobId id);

  const io::Loop& loop_;
  NodeId self_;
  Mesh& mesh_;
  BlobStore& blob_store_;
  Pusher& pusher_;
  Logs logs_;
  std::function<void()> wake_;
  Ticks now_ = 0;
  Ticks silent_until_ = 0;
  std::uint64_t puts_made_ = 0;
  std::map<BlobId, Spread> spreads_;
  std::deque<std::pair<Ticks, BlobId>> pushed_;
  /// Those that were still held when they left `pushed_`.
  std::deque<std::pair<Ticks, BlobId>> overdue_;
  std::multimap<Ticks, BlobId> deadlines_;
  /// A node that has missed a deadline is not waited for by such puts, until it is in time for one.
  /// In the background, it is enough that it has stored all that was pushed to it, or that it owed.
  std::set<std::pair<NodeId, Urgency>> laggards_;
  /// When a put that was not urgent last ended without each node. Its logs may still lack blobs.
  std::map<NodeId, Ticks> left_at_;
  /// When a small put was last found to have no quorum for want of each peer.
  std::map<NodeId, Ticks> held_up_at_;
  std::set<BlobId> unwritten_;
  std::vector<BlobId> changed_;
  Lifetime lifetime_;
};

}  // namespace perdure::store
