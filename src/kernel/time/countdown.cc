#include "kernel/time/countdown.h"

#include <algorithm>

#include "kernel/waiting.h"

namespace perdure::kernel {

Countdown::Countdown(const SavedCountdown& saved)
    : interval_(saved.interval_ns()), base_(static_cast<TimeBase>(saved.base())) {
  if (saved.has_next_ns()) next_ = Duration{saved.next_ns()};
}

Result<Countdown> Countdown::from(const itimerspec& setting, Duration origin, TimeBase base) {
  const Duration first = TRY(to_duration(setting.it_value));
  const Duration interval = TRY(to_duration(setting.it_interval));
  Countdown countdown;
  if (first == 0ns) return countdown;
  countdown.next_ = origin + first;
  countdown.interval_ = interval;
  countdown.base_ = base;
  return countdown;
}

std::optional<Deadline> Countdown::deadline() const {
  return next_ ? std::optional(Deadline{*next_, base_}) : std::nullopt;
}

std::uint64_t Countdown::expire(Duration now) {
  if (!is_due(now)) return 0;
  if (interval_ == 0ns) {
    next_.reset();
    return 1;
  }
  const std::int64_t count = (now - *next_) / interval_ + 1;
  *next_ += count * interval_;
  return count;
}

itimerspec Countdown::setting(Duration now) const {
  if (!next_) return {};
  // Zero would mean that it is not set.
  return {to_timespec(interval_), to_timespec(std::max<Duration>(*next_ - now, 1us))};
}

SavedCountdown Countdown::save() const {
  SavedCountdown saved;
  if (next_) saved.set_next_ns(next_->count());
  saved.set_interval_ns(interval_.count());
  saved.set_base(std::to_underlying(base_));
  return saved;
}

}  // namespace perdure::kernel
