#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <utility>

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
    quiet_until_ = now;
    quiet_limit_ = now + interval_ * 2 / 5;
    stay_quiet_until(now + interval_ / 5);
  }
  [[nodiscard]] bool may_stay_quiet(Instant now) const { return now < quiet_limit_; }
  /// Its point moves along, so lives that were quiet together are still spread over an interval
  /// afterwards. The limit leaves the last of them over half an interval to be stored in time.
  void stay_quiet_until(Instant end) {
    end = std::min(end, quiet_limit_);
    if (end > quiet_until_) due_ += end - std::exchange(quiet_until_, end);
  }
  [[nodiscard]] Instant quiet_until() const { return quiet_until_; }

  /// For a resumed life that keeps nothing until it has a checkpoint.
  void hurry(Instant now) {
    due_ = std::min(due_, now + 1s);
    quiet_until_ = quiet_limit_ = Instant::min();
  }

  /// For a checkpoint that stands in for the next periodic one.
  void count_from(Instant now) {
    due_ = now + interval_;
    quiet_until_ = quiet_limit_ = Instant::min();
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
    quiet_until_ = quiet_limit_ = Instant::min();
    if (at >= due_) due_ += ((at - due_) / interval_ + 1) * interval_;
    // A big dirty heap makes each checkpoint dear, and would leave no time to compute. But a longer
    // wait saves no faults if the program keeps moving on to other pages.
    redo_allowed_ = std::max({redo_max, pause * costs_in_redo,
                              std::min((pause + faults) * costs_in_redo, redo_for_costs_max)});
    cpu_at_last_ = host_cpu;
  }
  /// The last checkpoint came to so many compressed bytes, and took `flight` from its pause until
  /// it was stored. It was not the first, which says little of the next.
  void on_stored(std::size_t bytes, Duration flight) {
    // The period that makes the sum of the bytes and the redo least goes with the root of the size.
    const Duration best =
        std::chrono::duration_cast<Duration>(redo_max * std::sqrt(1.0 * bytes / cheap_bytes));
    // Bytes that disks and links take so quickly are not worth a longer redo.
    const Duration for_bytes = std::min({best, redo_for_bytes_max, flight * flights_in_redo});
    redo_allowed_ = std::max({redo_allowed_, for_bytes, time_to_earn(bytes)});
    excesses_ = time_to_earn(bytes) > interval_ ? excesses_ + 1 : 0;
  }
  /// Whether it keeps storing more than its share, even if it is saved only at its interval.
  [[nodiscard]] bool exceeds_share() const { return excesses_ >= excesses_min; }

  /// No checkpoint is taken early if that would take a process past this.
  static constexpr std::size_t share_bytes_per_s = 8 << 20;

 private:
  [[nodiscard]] static Duration time_to_earn(std::size_t bytes) {
    return std::chrono::milliseconds(1000 * bytes / share_bytes_per_s);
  }

  static constexpr std::size_t cheap_bytes = 96 << 10;
  static constexpr int excesses_min = 2;
  /// Just under two, four and five of the node's ticks, at which they are checked.
  static constexpr Duration redo_max = 450ms;
  static constexpr Duration redo_for_bytes_max = 900ms;
  static constexpr Duration redo_for_costs_max = 1150ms;
  static constexpr int costs_in_redo = 60;
  static constexpr int flights_in_redo = 8;
  static constexpr std::size_t log_bytes_max = 4 << 20;

  Duration interval_;
  Instant due_;
  Instant quiet_until_ = Instant::min();
  Instant quiet_limit_ = Instant::min();
  Duration redo_allowed_ = redo_max;
  Duration cpu_at_last_{};
  int excesses_ = 0;
};

}  // namespace perdure::process
