#pragma once

#include <algorithm>

#include "base/time.h"

namespace perdure::store {

/// A clock that peers share, so that their rounds of the log can leave together. It has no part in
/// safety.
///
/// It starts at zero, and jumps forward to any later reading that a packet brings. So two peers
/// differ by no more than a packet's shortest trip, and a node that restarts disturbs nobody.
class SiteClock {
 public:
  explicit SiteClock(Instant now) : zero_(now) {}

  [[nodiscard]] Duration at(Instant now) const { return now - zero_; }
  /// When it will read `time`, unless it jumps.
  [[nodiscard]] Instant when(Duration time) const {
    return time == Duration::max() ? Instant::max() : zero_ + time;
  }
  void on_heard(Duration time, Instant now) { zero_ = std::min(zero_, now - time); }

 private:
  Instant zero_;
};

}  // namespace perdure::store
