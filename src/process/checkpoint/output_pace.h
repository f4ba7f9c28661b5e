#pragma once

#include <optional>

#include "io/loop.h"

namespace perdure::process {

/// Spaces out the checkpoints that a parallel process's outputs wait for, so that one which writes
/// as it computes is not copied over and over. One whose threads all wait gets its checkpoint at
/// once.
class OutputPace {
 public:
  OutputPace(io::Loop& loop, Task ask) : loop_(loop), ask_(std::move(ask)) {}

  /// An output waits. Call `follow` next.
  void want() { is_owed_ = true; }
  /// After each change in what the process does.
  void follow(bool is_computing);
  void on_appended();

 private:
  io::Loop& loop_;
  Task ask_;
  bool is_owed_ = false;
  /// Until a checkpoint has been appended.
  std::optional<Instant> asked_at_;
  Instant quiet_until_{};
  Instant due_ = Instant::max();
  Hold timer_;
};

}  // namespace perdure::process
