#pragma once

#include <vector>

#include "io/timer.h"

namespace perdure::node {

/// Commands that wait for a process to change.
class Watchers {
 public:
  /// Lets those whose callers have left be dropped.
  static constexpr Duration wait_max = 5s;

  explicit Watchers(io::Loop& loop) : loop_(loop) {}

  /// Runs `watcher` once, after the next `notify` or a few seconds.
  void add(Task watcher) {
    if (waiting_.empty()) timer_.set_after(wait_max, 250ms);
    waiting_.push_back(std::move(watcher));
  }

  void notify() {
    if (waiting_.empty()) return;
    timer_.cancel();
    for (Task& watcher : std::exchange(waiting_, {})) loop_.post(std::move(watcher));
  }

 private:
  std::vector<Task> waiting_;
  io::Loop& loop_;
  io::Timer timer_{loop_, [this] { notify(); }};
};

}  // namespace perdure::node
