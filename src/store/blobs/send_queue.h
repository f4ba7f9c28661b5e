#pragma once

#include <deque>

#include "io/timer.h"

namespace perdure::store {

class BlobSender;

/// Shares the loop among all the links that have blobs to send. They take turns, a chunk each, and
/// the loop looks for calls and commits after every chunk. Only a loop whose turns are long sends
/// more in one, so that checkpoints keep their share of it.
class SendQueue {
 public:
  explicit SendQueue(io::Loop& loop) : loop_(loop) {}

  /// It gets one `send_chunk`.
  void add(BlobSender& sender, bool is_urgent);
  void remove(BlobSender& sender) { std::erase(senders_, &sender); }
  /// How long some chunk has been ready while the loop did other work, in all.
  [[nodiscard]] Duration waited() const { return waited_; }

 private:
  void take_turn();

  io::Loop& loop_;
  std::deque<BlobSender*> senders_;
  Duration waited_{};
  io::Timer turn_{loop_, [this] { take_turn(); }};
};

}  // namespace perdure::store
