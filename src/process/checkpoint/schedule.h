#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace perdure::process {

/// When a life's next checkpoint is due: at its interval, or sooner if a resume would have too much
/// to redo.
class Schedule {
 public:
  /// Each life keeps to a random point of the interval, which staggers a site's processes even if
  /// something makes them all take an extra checkpoint at once.
  Schedule(Duration interval, Instant now, std::uint64_t chance)
      : interval_(interval), due_(now + Duration(chance % interval.count())) {}

  /// For a life that resumes: leaves the disk and the cores to its neighbours' restores at first.
  void start_quietly(Instant now) {
    if (due_ - now < interval_ / 5) due_ += interval_;
  }

  [[nodiscard]] Instant due() const { return due_; }

  [[nodiscard]] bool has_too_much_to_redo(Duration host_cpu) const {
    return host_cpu - cpu_at_last_ > redo_allowed_;
  }
  [[nodiscard]] bool is_computing(Duration host_cpu) const {
    return host_cpu - cpu_at_last_ > redo_max / 2;
  }
  [[nodiscard]] static bool has_too_much_to_replay(std::size_t log_bytes) {
    return log_bytes > log_bytes_max;
  }

  /// `faults` is the time that the program lost to having its writes tracked.
  void on_checkpoint(Instant at, Duration pause, Duration host_cpu, Duration faults = {}) {
    if (at >= due_) due_ += ((at - due_) / interval_ + 1) * interval_;
    // A big dirty heap makes each checkpoint dear, and would leave no time to compute. But a longer
    // wait saves no faults if the program keeps moving on to other pages.
    redo_allowed_ = std::max({redo_max, pause * costs_in_redo,
                              std::min((pause + faults) * costs_in_redo, redo_for_faults_max)});
    cpu_at_last_ = host_cpu;
  }

 private:
  /// Just under two of the node's ticks, at which it is checked.
  static constexpr Duration redo_max = 450ms;
  static constexpr Duration redo_for_faults_max = 1250ms;
  static constexpr int costs_in_redo = 60;
  static constexpr std::size_t log_bytes_max = 4 << 20;

  Duration interval_;
  Instant due_;
  Duration redo_allowed_ = redo_max;
  Duration cpu_at_last_{};
};

}  // namespace perdure::process
