#include "store/blobs/blob_service.h"

namespace perdure::store {

BlobService::BlobService(io::Loop& loop, io::Network& network, io::Port& port,
                         std::unique_ptr<Pack> pack, const Options& options, Mesh& mesh,
                         DiskRoom& room, Events events)
    : events_(std::move(events)),
      blob_store_(loop, std::move(pack), room,
                  {.on_stored = [this](BlobId id) { on_stored(id); },
                   .on_missing =
                       [this](BlobId id) {
                         fetcher_.want(id);
                         push_server_.on_written(id, false);
                         replicator_.on_missing_here(id);
                         events_.wake();
                       },
                   .on_sought = [this](BlobId id) { fetcher_.hurry(id); },
                   .wake = events_.wake}),
      fetch_server_(port, blob_store_),
      fetcher_(network, options, mesh, blob_store_),
      offers_(mesh, blob_store_),
      push_server_(loop, port, blob_store_, options.build_blob, events_.wake),
      pusher_(network, options, mesh, scheduler().sends(),
              {.on_stored =
                   [this](NodeId peer, BlobId id) {
                     replicator_.on_push_stored(peer, id);
                     events_.wake();
                   },
               .on_unbuilt = [this](NodeId peer, BlobId id) { replicator_.on_unbuilt(peer, id); },
               .on_refused = [this](NodeId peer) { replicator_.on_push_refused(peer); }}),
      replicator_(loop, options.self, mesh, blob_store_, pusher_, events_.logs, events_.wake) {}

void BlobService::abandon(ShardId shard) {
  scheduler().abandon(shard);
  replicator_.abandon(shard);
}

void BlobService::on_stored(BlobId id) {
  offers_.on_stored(id);
  push_server_.on_written(id, true);
  replicator_.on_stored_here(id);
  events_.on_stored();
  events_.wake();
}

void BlobService::on_notice(NodeId peer, const wire::BlobNotice& notice) {
  const auto id = BlobId::parse(notice.id());
  if (!id) return;
  if (notice.kind() == wire::BlobNotice::OFFER) offers_.on_offer(peer, *id);
  if (notice.kind() == wire::BlobNotice::WITHDRAW) offers_.on_withdrawal(peer, *id);
  if (notice.kind() == wire::BlobNotice::PRESS) blob_store_.press(*id);
  if (notice.kind() == wire::BlobNotice::STORED) replicator_.on_stored_there(peer, *id);
}

void BlobService::on_session(NodeId peer) {
  on_silence(peer);
  replicator_.on_session(peer);
}

void BlobService::on_silence(NodeId peer) {
  offers_.forget(peer);
  fetcher_.reset(peer);
  pusher_.reset(peer);
}

void BlobService::step() {
  fetcher_.step();
  push_server_.step();
  replicator_.step();
  scheduler().step();
}

void BlobService::tick() {
  blob_store_.tick();
  fetcher_.tick();
  pusher_.tick();
  replicator_.tick();
}

}  // namespace perdure::store
