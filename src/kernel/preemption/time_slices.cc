#include "kernel/preemption/time_slices.h"

#include <algorithm>

namespace perdure::kernel {
namespace {

/// Most threads that are woken block again sooner than this.
constexpr Duration short_slice = 500us;
constexpr Duration full_slice = 10ms;
/// A thread that has run for this long without blocking is busy.
constexpr Duration busy_time = 2ms;
constexpr Duration lead_max = 40ms;

Instant now() { return std::chrono::steady_clock::now(); }

bool can_run(System& system, int id) {
  const Thread* thread = system.find_thread(id);
  return thread != nullptr && thread->can_run();
}

}  // namespace

void TimeSlices::on_run(int thread) {
  if (!turn_) turn_ = {thread, now()};
}

void TimeSlices::on_served(System& system, bool has_ended_turn) {
  if (!turn_) return;
  const bool goes_on = can_run(system, turn_->thread);
  if (goes_on && !has_ended_turn && turn_->thread == system.schedule.running_thread) return;
  if (goes_on) used_[turn_->thread] += now() - turn_->began_at;
  turn_.reset();
  std::erase_if(used_, [&](const auto& entry) { return !can_run(system, entry.first); });

  Duration common = Duration::max();
  for (const auto& [id, used] : used_) {
    if (used >= busy_time) common = std::min(common, used - busy_time);
  }
  for (auto& [id, used] : used_) {
    if (used >= busy_time) used = std::min(used - common, lead_max);
  }
}

Duration TimeSlices::used_by(int thread) const {
  const auto found = used_.find(thread);
  return found == used_.end() ? Duration{} : found->second;
}

Duration TimeSlices::time_left(System& system) const {
  const std::optional<Duration> alarm = system.schedule.wake_at;
  if (system.requests().outside_has_news() ||
      (alarm && *alarm <= system.outside().time.last_clocks().running)) {
    return short_slice;
  }
  Duration least = Duration::max();
  for (const auto& [id, thread] : system.threads()) {
    if (id != turn_->thread && thread.can_run()) least = std::min(least, used_by(id));
  }
  // If no thread is waiting, a signal is.
  if (least < busy_time || least == Duration::max()) return short_slice;
  const Duration lead = used_by(turn_->thread) + (now() - turn_->began_at) - least;
  return std::clamp(full_slice - lead, short_slice, 2 * full_slice);
}

}  // namespace perdure::kernel
