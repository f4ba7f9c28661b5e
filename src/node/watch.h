#pragma once

#include "io/running_clock.h"
#include "node/process.h"

namespace perdure::node {

/// Says whether a new program has had its time in which to fail. Only time in which it could run
/// counts, and each life starts afresh.
class Watch {
 public:
  /// Call it a few times a second. The length may grow meanwhile.
  [[nodiscard]] bool has_passed(const Process& process, Duration length);

 private:
  using Time = io::RunningClock::Time;

  /// Of the time since the last look: how long the program's start, its servers or a busy host seem
  /// to have held it up.
  [[nodiscard]] Duration estimate_delay(const process::Life& life, Duration passed);

  Instant life_began_;
  /// Of the last look, by both clocks.
  Instant looked_at_;
  Time ran_until_;
  Duration served_{};
  /// The sum of the estimates.
  Duration delay_{};
  /// The program's, as last read.
  Duration cpu_time_{};
  Duration waited_for_core_{};
  bool was_computing_ = false;
  /// When it had served its time, unless it has yet to.
  Instant end_ = Instant::max();
  /// Its later end, if a server has held it up.
  Time extended_to_;
};

}  // namespace perdure::node
