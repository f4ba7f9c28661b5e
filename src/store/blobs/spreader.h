#pragma once

#include <map>
#include <set>

#include "store/blobs/shelf.h"
#include "store/peers/mesh.h"

namespace perdure::store {

/// The owner's side of Store::put_blob: offers a blob to a shard's other members, and waits until
/// a quorum has stored it.
///
/// No rule of safety rests on their answers. A replica that has lost the blob by the time that a
/// record names it fetches it again, and accepts the record only then.
class Spreader {
 public:
  /// `wake` asks for a `step` soon.
  Spreader(Mesh& mesh, Shelf& shelf, std::function<void()> wake);

  /// Calls `done` once the blob is stored here and on `peers_needed` of `peers`.
  Hold put(ShardId shard, std::vector<NodeId> peers, std::size_t peers_needed, BlobId id,
           const Bytes& bytes, Task done);
  /// Gives the shard's puts other peers.
  void redirect(ShardId shard, const std::vector<NodeId>& peers, std::size_t peers_needed);
  /// Drops the callbacks of the shard's puts. Their Holds stay in force.
  void abandon(ShardId shard);

  void on_stored_here(BlobId id);
  /// A copy that the shelf believed in may turn out to be rotten, while a put still has the bytes.
  void on_missing_here(BlobId id);
  void on_stored_there(NodeId peer, BlobId id);
  void on_session(NodeId peer);

  /// Runs the callbacks that are due.
  void step();
  void tick();

 private:
  struct Put {
    ShardId shard;
    std::vector<NodeId> peers;
    std::size_t peers_needed = 0;
    /// These two are kept until the put is complete.
    Bytes bytes;
    Task done;
  };

  struct Offer {
    std::size_t puts = 0;
    bool stored = false;
  };

  struct Spread {
    std::map<std::uint64_t, Put> puts;
    std::map<NodeId, Offer> offers;
  };

  void offer(BlobId id, const std::vector<NodeId>& peers);
  void withdraw(BlobId id, const std::vector<NodeId>& peers);
  void release(BlobId id, std::uint64_t number);
  Task take_due_callback(BlobId id);

  Mesh& mesh_;
  Shelf& shelf_;
  std::function<void()> wake_;
  std::uint64_t puts_made_ = 0;
  std::map<BlobId, Spread> spreads_;
  std::set<BlobId> unwritten_;
  std::vector<BlobId> changed_;
  Lifetime lifetime_;
};

}  // namespace perdure::store
