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
  PushServer(io::Port& port, BlobStore& blob_store, std::function<void()> wake);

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
  void answer(std::uint64_t sender, BlobId id, bool stored);

  BlobStore& blob_store_;
  std::function<void()> wake_;
  std::uint64_t accepted_ = 0;
  std::map<std::uint64_t, Sender> senders_;
  std::multimap<BlobId, std::uint64_t> unanswered_;
  std::map<std::uint64_t, wire::PushReceipt> receipts_;
  Hold service_;
};

}  // namespace perdure::store
