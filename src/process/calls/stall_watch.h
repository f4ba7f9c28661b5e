#pragma once

#include <algorithm>

#include "io/timer.h"

namespace perdure::process {

/// Adds up the time for which the node has stood still, as when its machine is paused. It looks
/// only while somebody has asked it to.
class StallWatch {
 public:
  explicit StallWatch(io::Loop& loop) : loop_(loop) {}

  void watch_until(Instant end) {
    end_ = std::max(end_, end);
    if (!timer_.is_set()) timer_.set_after(period);
  }
  /// A stall that has only just ended counts too.
  [[nodiscard]] Duration total() const { return total_ + (timer_.is_set() ? latest() : 0ns); }

 private:
  static constexpr Duration period = 250ms;
  static constexpr Duration stall_min = 100ms;

  /// It may have begun as soon as the timer was set.
  [[nodiscard]] Duration latest() const {
    const Duration late = loop_.now() - timer_.due();
    return late > stall_min ? late + period : 0ns;
  }
  void look() {
    total_ += latest();
    if (timer_.due() < end_) timer_.set_after(period);
  }

  io::Loop& loop_;
  io::Timer timer_{loop_, [this] { look(); }};
  Instant end_;
  Duration total_{};
};

}  // namespace perdure::process
