#pragma once

#include <map>
#include <optional>

#include "kernel/system.h"

namespace perdure::kernel {

/// How long the running thread may go on while others wait. One that has just woken is served
/// almost at once, and those that compute get equal shares. The ends of turns are logged, so this
/// is not saved.
class TimeSlices {
 public:
  /// Before each run.
  void on_run(int thread);
  /// After each step.
  void on_served(System& system, bool has_ended_turn);
  [[nodiscard]] bool has_turn() const { return turn_.has_value(); }
  /// During a turn.
  [[nodiscard]] Duration time_left(System& system) const;

 private:
  struct Turn {
    int thread = 0;
    Instant began_at;
  };

  [[nodiscard]] Duration used_by(int thread) const;

  std::optional<Turn> turn_;
  /// For how long each thread has run since it last blocked, less what all busy ones have in
  /// common.
  std::map<int, Duration> used_;
};

}  // namespace perdure::kernel
