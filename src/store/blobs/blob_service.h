#pragma once

#include "store/blobs/blob_store.h"
#include "store/blobs/fetch_server.h"
#include "store/blobs/fetcher.h"
#include "store/blobs/offers.h"
#include "store/blobs/push_server.h"
#include "store/blobs/replicator.h"

namespace perdure::store {

/// Joins the parts that store and move blobs. Only their small notices share the log's links.
class BlobService {
 public:
  struct Events {
    /// Asks for a `step` and a flush of the mesh soon.
    std::function<void()> wake;
    std::function<void()> on_stored;
    Replicator::Logs logs;
  };

  BlobService(io::Loop& loop, io::Network& network, io::Port& port, std::unique_ptr<Pack> pack,
              const Options& options, Mesh& mesh, DiskRoom& room, Events events);
  ~BlobService() { scheduler().stop(); }

  [[nodiscard]] BlobStore& local() { return blob_store_; }
  [[nodiscard]] const BlobStore& local() const { return blob_store_; }
  [[nodiscard]] Replicator& replicator() { return replicator_; }
  [[nodiscard]] Scheduler& scheduler() { return blob_store_.scheduler(); }
  [[nodiscard]] const Scheduler& scheduler() const { return blob_store_.scheduler(); }

  /// Drops the callbacks of the shard's puts.
  void abandon(ShardId shard);

  void on_notice(NodeId peer, const wire::BlobNotice& notice);
  void on_session(NodeId peer);
  void on_silence(NodeId peer);
  void step();
  void tick();

 private:
  void on_stored(BlobId id);

  Events events_;
  BlobStore blob_store_;
  FetchServer fetch_server_;
  Fetcher fetcher_;
  Offers offers_;
  PushServer push_server_;
  Pusher pusher_;
  Replicator replicator_;
};

}  // namespace perdure::store
