#include "io/running_clock.h"

#include <algorithm>

namespace perdure::io {
namespace {

constexpr Duration period = 250ms;
constexpr Duration alert_period = period / 10;
constexpr Duration stall_min = 100ms;
constexpr Duration freeze_min = 3 * period;
constexpr std::size_t freezes_max = 64;

}  // namespace

RunningClock::Time RunningClock::now() {
  catch_up();
  return Time(seen_at_.time_since_epoch() - stalled_);
}

Duration RunningClock::stalled() {
  catch_up();
  return stalled_;
}

Duration RunningClock::frozen_in_last(Duration span) {
  catch_up();
  Duration frozen{};
  for (const auto& [end, length] : freezes_)
    frozen += std::clamp<Duration>(end - (seen_at_ - span), 0ns, length);
  return std::min(frozen, span);
}

void RunningClock::watch_for(Duration span) {
  const Time start = now();
  watched_until_ = std::max(watched_until_, start + std::min(span, Time::max() - start));
  if (!is_watching_) set_timer();
}

void RunningClock::catch_up() {
  const Instant before = std::exchange(seen_at_, loop_.now());
  if (!is_watching_ || seen_at_ - std::max(before, timer_.due()) <= stall_min) return;
  // It may have begun just after the loop was last seen. A little counts, so that every term ends.
  const Duration stall = seen_at_ - before - alert_period;
  stalled_ += stall;
  alert_until_ = seen_at_ + freeze_min;
  if (stall > freeze_min) freezes_.emplace_back(seen_at_, stall);
  if (freezes_.size() > freezes_max) freezes_.pop_front();
}

void RunningClock::set_timer() {
  is_watching_ = true;
  timer_.set(seen_at_ + (seen_at_ < alert_until_ ? alert_period : period));
}

void RunningClock::on_timer() {
  is_watching_ = now() < watched_until_;
  if (is_watching_) set_timer();
}

}  // namespace perdure::io
