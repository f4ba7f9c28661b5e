#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <thread>
#include <utility>

#include "base/time.h"

namespace perdure::kit {

/// The time between two looks of a FreezeWatch.
struct WatchGap {
  Duration length;
  /// The part in which its thread could have run, but had no core.
  Duration waited_for_core;
  bool was_stopped = false;

  [[nodiscard]] Duration time_frozen() const;
};

/// The clock and the thread's waits for a core so far, with no such wait between the two readings.
/// That would be in one gap's length and in another's waits, and so pass for a freeze.
[[nodiscard]] std::pair<std::chrono::steady_clock::time_point, Duration> read_clock_with(
    const std::function<Duration()>& time_waited);

/// Measures how long this whole process has not run, as under SIGSTOP or in a paused virtual
/// machine. It has a thread of its own, so a wait for a disk is no freeze. Nor is one for a core.
class FreezeWatch {
 public:
  FreezeWatch();

  /// Of the freezes so far. Any thread may call it. Just after one, it waits for the watch's own.
  [[nodiscard]] Duration total();

 private:
  using Clock = std::chrono::steady_clock;

  void watch(const std::stop_token& stop);

  // Any sleep of the thread's but its own passes for a stop. So it takes no lock, and no memory,
  // which a thread that has lost its core could keep it waiting for.
  std::atomic<Clock::time_point> looked_at_ = Clock::now();
  std::atomic<Duration> total_{};
  std::jthread thread_;
};

}  // namespace perdure::kit
