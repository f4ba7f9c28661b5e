#pragma once

#include <optional>

#include "base/time.h"

namespace perdure::process {

/// Finds the best point in the interval for the checkpoints of a program that computes on a timer.
/// One that is taken just after a burst spares every resume that burst, and costs no more than at
/// any other point. See journal/redo-budget.md.
class BurstWatch {
 public:
  explicit BurstWatch(Duration interval) : interval_(interval) {}

  /// Call it a few times a second while the program runs.
  void look(Instant now, Duration cpu_time);
  /// Gives the end of a burst from which to count the next interval. There is one only if bursts
  /// have come at the same point before two checkpoints in a row, and not just before them.
  [[nodiscard]] std::optional<Instant> on_checkpoint(Instant now, Duration cpu_time);

 private:
  Duration interval_;
  Duration cpu_when_seen_{};
  Duration cpu_when_saved_{};
  /// More CPU time than this between two looks is a burst.
  Duration burst_min_ = Duration::max();
  /// The latest before the next checkpoint, and before the last.
  std::optional<Instant> burst_;
  std::optional<Instant> last_burst_;
};

}  // namespace perdure::process
