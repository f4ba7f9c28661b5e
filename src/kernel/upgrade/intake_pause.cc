#include "kernel/upgrade/intake_pause.h"

#include "kernel/syscall.h"
#include "kernel/system.h"
#include "kernel/upgrade/upgrade_point.h"
#include "outside/quirks.h"
#include "perdure/abi.h"

namespace perdure::kernel {
namespace {

constexpr Duration pause_max = 15s;
constexpr Duration pause_every = 60s;
/// Nothing would wake the thread when its upgrade is withdrawn.
constexpr Duration look_every = 200ms;

/// Other threads have jobs in hand, and this one has done with its own.
bool is_ahead_of_others(System& system, const Thread& thread) {
  const HeldMessages& held = system.requests().held();
  const auto is_left = [&](const auto& one) { return system.find_thread(one.thread) == nullptr; };
  const auto is_anothers = [&](const auto& one) { return one.thread != thread.id; };
  return !held.are_all(is_left) && (held.passes_jobs_on() || held.are_all(is_anothers));
}

/// Work may follow an ack, so a thread that has waited does not go on at the last one.
bool are_others_busy(System& system) {
  return std::ranges::any_of(system.threads(), [](const auto& entry) {
    const Thread& other = entry.second;
    return !waits_at_point(other) &&
           (other.has_taken || !other.progress || other.progress->call_in_flight ||
            other.registers.rax == PERDURE_SYS_CALL);
  });
}

}  // namespace

bool IntakePause::holds_back(const Syscall& call) {
  Thread& thread = call.thread();
  if (!thread.has_taken) return false;
  System& system = call.system();
  std::optional<Deadline>& next_look = thread.progress->deadline;
  outside::Time& time = call.outside().time;
  if (next_look && !next_look->is_due(time.last_clocks())) return true;
  if (!call.has(quirk::points_never_wait) &&
      (is_ahead_of_others(system, thread) || (next_look && are_others_busy(system)))) {
    if (call.outside().control.read_upgrade_asked()) {
      const Duration now = time.read_clocks().running;
      if (!began_at_ || now >= *began_at_ + pause_every) began_at_ = now;
      next_look = Deadline{now + look_every};
      if (now < *began_at_ + pause_max) return true;
    } else {
      began_at_.reset();
    }
  }
  next_look.reset();
  thread.has_taken = false;
  return false;
}

void IntakePause::save(SavedKernel& saved) const {
  if (began_at_) saved.set_intake_paused_at_ns(began_at_->count());
}

void IntakePause::restore(const SavedKernel& saved) {
  if (saved.has_intake_paused_at_ns()) began_at_ = Duration(saved.intake_paused_at_ns());
}

}  // namespace perdure::kernel
