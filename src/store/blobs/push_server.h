#pragma once

#include <map>

#include "store/blobs/blob_store.h"
#include "store/blobs/blobs.pb.h"
#include "store/blobs/transfer.h"

namespace perdure::store {

/// The other side of a Pusher: stores what is pushed, if there is room, and says when it is synced.
/// Nothing retains such a blob, so it only lingers until a record or an offer names it.
class PushServer {
 public:
  /// `wake` asks for a `step` soon.
  PushServer(io::Loop& loop, io::Port& port, BlobStore& blob_store, BuildBlob build,
             std::function<void()> wake);

  /// A write of the blob has ended.
  void on_written(BlobId id, bool stored);
  /// Sends the receipts.
  void step();

 private:
  struct Sender {
    std::unique_ptr<io::Link> link;
    BlobReceiver receiver;
  };

  void accept(std::unique_ptr<io::Link> link);
  void on_message(std::uint64_t sender, std::string_view message);
  void build(std::uint64_t sender, Transfer transfer);
  void store(std::uint64_t sender, const Blob& blob, Need need);
  void ask_for_bytes(std::uint64_t sender, BlobId id);
  void answer(std::uint64_t sender, BlobId id, bool stored);

  io::Loop& loop_;
  BlobStore& blob_store_;
  BuildBlob build_;
  std::function<void()> wake_;
  std::uint64_t accepted_ = 0;
  std::map<std::uint64_t, Sender> senders_;
  std::multimap<BlobId, std::uint64_t> unanswered_;
  std::map<std::uint64_t, wire::PushReceipt> receipts_;
  Hold service_;
  std::size_t builds_ = 0;
  /// Null until the first recipe comes.
  std::unique_ptr<io::Worker> builder_;
};

}  // namespace perdure::store
