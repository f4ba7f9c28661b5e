#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/time.h"

namespace perdure::kit {

/// Measures how long this whole process has not run, as under SIGSTOP or in a paused virtual
/// machine. It has a thread of its own, so a wait for a disk is no freeze.
class FreezeWatch {
 public:
  FreezeWatch();

  /// Of the freezes so far. Any thread may call it. Just after one, it waits for the watch's own.
  [[nodiscard]] Duration total();

 private:
  using Clock = std::chrono::steady_clock;

  void watch(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable looked_;
  Clock::time_point looked_at_ = Clock::now();
  Duration total_{};
  std::jthread thread_;
};

}  // namespace perdure::kit
