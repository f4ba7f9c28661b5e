#include "store/blobs/send_queue.h"

#include "store/blobs/transfer.h"

namespace perdure::store {
namespace {

/// A chunk takes about a fifth of this to encrypt and send.
constexpr Duration wait_per_chunk = 1ms;
constexpr std::int64_t chunks_max = 32;

}  // namespace

void SendQueue::add(BlobSender& sender, bool is_urgent) {
  senders_.insert(is_urgent ? senders_.begin() : senders_.end(), &sender);
  if (!turn_.is_set()) turn_.set_after({});
}

void SendQueue::take_turn() {
  const Duration wait = loop_.now() - turn_.due();
  waited_ += wait;
  for (auto left = std::min(1 + wait / wait_per_chunk, chunks_max); left > 0 && !senders_.empty();
       --left) {
    BlobSender* sender = senders_.front();
    senders_.pop_front();
    sender->send_chunk();
  }
  senders_.empty() ? turn_.cancel() : turn_.set_after({});
}

}  // namespace perdure::store
