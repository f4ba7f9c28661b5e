#include "store/blobs/send_queue.h"

#include "store/blobs/transfer.h"

namespace perdure::store {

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
  waited_ += loop_.now() - asked_at_;
  if (senders_.empty()) return;
  BlobSender* sender = senders_.front();
  senders_.pop_front();
  sender->send_chunk();
  ask_for_turn();
}

}  // namespace perdure::store
