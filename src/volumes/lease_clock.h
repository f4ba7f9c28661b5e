#pragma once

#include "io/loop.h"

namespace perdure::volumes {

/// The time on which a server's lease runs out. The monotonic clock stands still while a machine is
/// suspended, so whatever the wall clock gains on it counts too. A wall clock that is set forward
/// only costs a renewal.
class LeaseClock {
 public:
  explicit LeaseClock(io::Loop& loop) : loop_(loop), offset_(offset_at(loop.now())) {}

  Instant now() {
    const Instant now = loop_.now();
    if (const Duration step = offset_at(now) - offset_; abs(step) > noise) {
      offset_ += step;
      gained_ += std::max(step, Duration{});
    }
    return now + gained_;
  }

 private:
  /// The two are not read at one instant.
  static constexpr Duration noise = 20ms;

  [[nodiscard]] Duration offset_at(Instant now) const {
    return loop_.wall_time() - now.time_since_epoch();
  }

  io::Loop& loop_;
  Duration offset_;
  Duration gained_{};
};

}  // namespace perdure::volumes
