#include "io/real_time.h"

#include <algorithm>
#include <utility>

namespace perdure::io {
namespace {

/// So a loop that never sleeps keeps its core for 10 ms at first, and then for 5 ms in 8.
constexpr Duration credit_max = 4ms;
constexpr Duration credit_after_rest = 2ms;
/// A spell begins if the thread has lost this share of a period, and goes on while it has worked
/// for as much.
constexpr int share_divisor = 10;
constexpr Duration calm_period = 100ms;
constexpr Duration spell_period = 2s;

}  // namespace

RealTime::RealTime(Thread thread, Instant now)
    : thread_(std::move(thread)),
      seen_at_(now),
      reviewed_at_(now),
      cpu_before_(thread_.cpu_time()) {}

void RealTime::on_busy_until(Instant now) {
  const Duration taken = now - seen_at_;
  busy_ += taken;
  pass(now, is_raised_.value_or(true) ? taken : Duration{});
}

void RealTime::on_asleep_until(Instant now) { pass(now, {}); }

void RealTime::end_spell() {
  if (is_in_spell_) is_in_spell_ = thread_.hold_spell(false);
  pass(seen_at_, {});
}

void RealTime::pass(Instant now, Duration spent) {
  const Duration earned = (now - std::exchange(seen_at_, now)) / 100 * percent_max;
  credit_ = std::clamp(credit_ + earned - spent, -credit_max, credit_max);
  is_resting_ = credit_ < (is_resting_ ? credit_after_rest : Duration{});
  if (now - reviewed_at_ >= (is_in_spell_ ? spell_period : calm_period)) review(now);

  const bool is_wanted = is_in_spell_ && !is_resting_;
  if (is_raised_ != is_wanted) is_raised_ = thread_.raise(is_wanted);
  if (is_raised_ == is_wanted) return;
  is_in_spell_ = thread_.hold_spell(false);
  refused_until_ = now + spell_period;
}

void RealTime::review(Instant now) {
  const Duration enough = (now - std::exchange(reviewed_at_, now)) / share_divisor;
  const Duration busy = std::exchange(busy_, {});
  const Duration cpu_time = thread_.cpu_time();
  const Duration lost = busy - (cpu_time - std::exchange(cpu_before_, cpu_time));
  const bool has_need = (is_in_spell_ ? busy : lost) >= enough && now >= refused_until_;
  if (has_need || is_in_spell_) is_in_spell_ = thread_.hold_spell(has_need);
  if (has_need && !is_in_spell_) refused_until_ = now + spell_period;
}

}  // namespace perdure::io
