#include "process/checkpoint/redo_budget.h"

#include "base/hash.h"

namespace perdure::process {
namespace {

constexpr Duration review_every = 2s;
/// The level rises by one at a review, so all are let in after a minute.
constexpr int level_max = 30;
/// Calls begin to queue well before the cores are full. The gap is wider than the budget's own
/// cost.
constexpr double spare_below = 0.35;
constexpr double full_above = 0.45;

}  // namespace

RedoBudget::Share::Share(RedoBudget& budget, Duration interval, std::uint64_t chance)
    : budget_(budget),
      period_(std::max(interval * 3 / 5, 1ns)),
      point_(chance % period_.count()),
      rank_(static_cast<int>(hash64(chance, 0) % level_max)) {}

void RedoBudget::Share::on_checkpoint(Instant now, Duration cpu_time) {
  const Instant latest = now + period_ / 2 + period_;
  due_ = latest - (latest.time_since_epoch() - point_) % period_;
  cpu_when_saved_ = cpu_time;
  set_active(false);
}

bool RedoBudget::Share::wants_checkpoint(Instant now, Duration cpu_time) {
  set_active(true);
  const Duration latest = cpu_time - std::exchange(cpu_when_asked_, cpu_time);
  const Duration redo = cpu_time - cpu_when_saved_;
  if (now < due_ || redo * budget_.active_ <= total || rank_ >= budget_.level_at(now)) return false;
  const bool has_just_computed = 5 * latest >= redo;
  return has_just_computed || now >= due_ + period_ * 2 / 5;
}

void RedoBudget::Share::set_active(bool is_active) {
  if (std::exchange(is_active_, is_active) != is_active) budget_.active_ += is_active ? 1 : -1;
}

int RedoBudget::level_at(Instant now) {
  if (reviewed_at_ && now - *reviewed_at_ < review_every) return level_;
  const CoreTicks before = std::exchange(ticks_, meter_ ? meter_() : CoreTicks::read());
  const bool are_disks_slow = std::exchange(has_slow_checkpoint_, false);
  if (!std::exchange(reviewed_at_, now)) return level_;
  const double busy = ticks_.busy_since(before);
  if (are_disks_slow || busy > full_above) {
    level_ /= 2;
  } else if (busy < spare_below) {
    level_ = std::min(level_ + 1, level_max);
  }
  return level_;
}

}  // namespace perdure::process
