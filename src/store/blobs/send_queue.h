#pragma once

#include <deque>

#include "io/timer.h"

namespace perdure::store {

class BlobSender;

/// Shares the loop among all the links that have blobs to send. They take turns, a chunk each, in
/// the loop's background.
class SendQueue {
 public:
  explicit SendQueue(io::Loop& loop) : loop_(loop) {}

  /// It gets one `send_chunk`.
  void add(BlobSender& sender, bool is_urgent);
  void remove(BlobSender& sender) { std::erase(senders_, &sender); }
  /// How long some chunk has been ready while the loop did other work, in all.
  [[nodiscard]] Duration waited() const { return waited_; }

 private:
  void ask_for_turn();
  void take_turn();

  io::Loop& loop_;
  std::deque<BlobSender*> senders_;
  Duration waited_{};
  Instant asked_at_;
  io::Deferred turn_{loop_, [this] { take_turn(); }};
};

}  // namespace perdure::store
