#pragma once

#include <algorithm>
#include <deque>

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
  /// It counts only long stalls.
  [[nodiscard]] Duration frozen_in_last(Duration span) const {
    Duration frozen = timer_.is_set() && latest() > freeze_min ? latest() : 0ns;
    for (const auto& [end, length] : freezes_)
      frozen += std::clamp<Duration>(end - (loop_.now() - span), 0ns, length);
    return std::min(frozen, span);
  }

 private:
  static constexpr Duration period = 250ms;
  static constexpr Duration stall_min = 100ms;
  static constexpr Duration freeze_min = 3 * period;
  static constexpr std::size_t freezes_max = 64;

  /// It may have begun as soon as the timer was set.
  [[nodiscard]] Duration latest() const {
    const Duration late = loop_.now() - timer_.due();
    return late > stall_min ? late + period : 0ns;
  }
  void look() {
    total_ += latest();
    if (latest() > freeze_min) freezes_.emplace_back(loop_.now(), latest());
    if (freezes_.size() > freezes_max) freezes_.pop_front();
    if (timer_.due() < end_) timer_.set_after(period);
  }

  io::Loop& loop_;
  io::Timer timer_{loop_, [this] { look(); }};
  Instant end_;
  Duration total_{};
  /// The end and length of each.
  std::deque<std::pair<Instant, Duration>> freezes_;
};

}  // namespace perdure::process
