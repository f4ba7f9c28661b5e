#pragma once

#include <deque>
#include <utility>

#include "io/timer.h"

namespace perdure::io {

/// A loop's running time: its monotonic clock, less the time for which the loop stood still, as
/// when its machine is paused. A term that a program or a peer must meet is measured by it. Store
/// the term's start, and call `watch_for` with its length.
///
/// It finds stalls by a timer that comes late, so it sees them only while it is watching. It never
/// goes back, and goes on however briefly the loop runs between stalls. It may miss a stall of up
/// to 350 ms, and may leave out up to 250 ms before one. Use it only on its loop.
class RunningClock {
 public:
  using Time = std::chrono::time_point<RunningClock, Duration>;

  explicit RunningClock(Loop& loop) : loop_(loop) {}

  /// A stall that has only just ended is left out too.
  [[nodiscard]] Time now();
  /// All that it has left out so far.
  [[nodiscard]] Duration stalled();
  /// Of the latest `span` of the monotonic clock. It counts only long stalls.
  [[nodiscard]] Duration frozen_in_last(Duration span);

  /// Watches for at least that much more running time, which wakes the loop four times a second.
  void watch_for(Duration span);

 private:
  void catch_up();
  void set_timer();
  void on_timer();

  Loop& loop_;
  Timer timer_{loop_, [this] { on_timer(); }};
  /// The latest moment at which the loop is known to have run.
  Instant seen_at_;
  Duration stalled_{};
  Time watched_until_;
  /// One stall is often followed by more, so until then it looks more often.
  Instant alert_until_;
  /// The end and length of each long stall.
  std::deque<std::pair<Instant, Duration>> freezes_;
  /// From when the timer is set until its task has caught up.
  bool is_watching_ = false;
};

}  // namespace perdure::io
