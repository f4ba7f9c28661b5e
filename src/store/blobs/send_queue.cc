#include "store/blobs/send_queue.h"

#include "store/blobs/transfer.h"

namespace perdure::store {
namespace {

/// A chunk takes about a fifth of this to encrypt and send.
constexpr Duration wait_per_chunk = 1ms;
constexpr std::int64_t chunks_max = 8;

}  // namespace

void SendQueue::add(BlobSender& sender, bool is_urgent) {
  senders_.insert(is_urgent ? senders_.begin() : senders_.end(), &sender);
  ask_for_turn();
}

void SendQueue::ask_for_turn() {
  if (senders_.empty() || turn_.is_scheduled()) return;
  asked_at_ = loop_.now();
  turn_.schedule_in_background();
}

void SendQueue::take_turn() {
  const Duration wait = loop_.now() - asked_at_;
  waited_ += wait;
  // Checkpoints need as many chunks a second on a starved node, whose turns are few.
  for (auto left = std::min(1 + wait / wait_per_chunk, chunks_max); left > 0 && !senders_.empty();
       --left) {
    BlobSender* sender = senders_.front();
    senders_.pop_front();
    sender->send_chunk();
  }
  ask_for_turn();
}

}  // namespace perdure::store
