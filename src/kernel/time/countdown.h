#pragma once

#include <cstdint>
#include <ctime>
#include <optional>

#include "base/result.h"
#include "base/time.h"
#include "kernel/objects/objects.pb.h"
#include "kernel/time/deadline.h"

namespace perdure::kernel {

/// When a timer of any kind expires. Times are on its base, or on its owner's CPU clock.
class Countdown {
 public:
  Countdown() = default;
  explicit Countdown(const SavedCountdown& saved);
  /// As timer_settime(2) takes a setting. Its first expiry counts from `origin`, on `base`.
  [[nodiscard]] static Result<Countdown> from(const itimerspec& setting, Duration origin,
                                              TimeBase base = TimeBase::running);

  /// Absent if it is not set.
  [[nodiscard]] std::optional<Duration> next() const { return next_; }
  [[nodiscard]] std::optional<Deadline> deadline() const;
  /// What its base shows.
  [[nodiscard]] Duration now(const outside::Clocks& clocks) const {
    return reading_on(base_, clocks);
  }
  [[nodiscard]] bool is_due(Duration now) const { return next_ && *next_ <= now; }
  /// Moves past the expiries up to `now`, and says how many there were.
  std::uint64_t expire(Duration now);
  /// As timer_gettime(2) gives it.
  [[nodiscard]] itimerspec setting(Duration now) const;

  [[nodiscard]] SavedCountdown save() const;

 private:
  std::optional<Duration> next_;
  /// Zero if it does not repeat.
  Duration interval_{};
  TimeBase base_ = TimeBase::running;
};

}  // namespace perdure::kernel
