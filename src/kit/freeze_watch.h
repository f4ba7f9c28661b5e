#pragma once

#include <chrono>
#include <mutex>
#include <thread>

#include "base/time.h"

namespace perdure::kit {

/// Measures how long this whole process has not run, as under SIGSTOP or in a paused virtual
/// machine. It has a thread of its own, so a wait for a disk is no freeze.
class FreezeWatch {
 public:
  FreezeWatch();

  /// Of the freezes so far that took over a second. Any thread may call it.
  [[nodiscard]] Duration total();

 private:
  std::mutex mutex_;
  std::chrono::steady_clock::time_point seen_at_ = std::chrono::steady_clock::now();
  Duration total_{};
  std::jthread thread_;
};

}  // namespace perdure::kit
