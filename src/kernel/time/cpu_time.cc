#include "kernel/time/cpu_time.h"

#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

/// In Linux's encoding, a CPU clock's ID holds the complement of its owner's, above three flags.
constexpr int owner_shift = 3;
constexpr clockid_t of_thread = 4;
/// With both of these, it names a device instead.
constexpr clockid_t kind_bits = 3;

int owner_of(clockid_t clock) { return ~(clock >> owner_shift); }

/// The host counts its own time for a process only in ticks, so it is reckoned from the calls.
constexpr Duration system_call_time = 10us;

void charge(System& system, Thread& thread, Duration spent) {
  if (std::exchange(thread.process.usage_on_loan, false)) thread.calls_uncharged = 0;
  const auto calls = static_cast<std::int64_t>(std::exchange(thread.calls_uncharged, 0));
  const CpuTime gained{spent, std::min(spent, calls * system_call_time)};
  system.schedule.system_time_charged += gained.system;
  thread.cpu_time = thread.cpu_time + gained;
  thread.process.cpu_time = thread.process.cpu_time + gained;
}

/// Returns what is left.
Duration share_out(System& system, Duration spent) {
  Duration executed{};
  for (auto& [id, thread] : system.threads()) {
    if (thread.run && !thread.run->stop) note_time_executed(thread);
    executed += thread.executed;
  }
  for (auto& [id, thread] : system.threads()) {
    if (thread.executed == 0ns) continue;
    const auto share =
        std::chrono::duration_cast<Duration>(spent * (1.0 * thread.executed / executed));
    charge(system, thread, share);
    spent -= share;
    executed -= std::exchange(thread.executed, 0ns);
  }
  return spent;
}

}  // namespace

void charge_cpu_time(System& system) {
  const Duration now = system.outside().time.read_cpu_time();
  Duration spent = now - std::exchange(system.schedule.cpu_time_charged, now);
  if (system.is_parallel()) spent = share_out(system, spent);
  if (Thread* thread = system.find_thread(system.schedule.running_thread))
    charge(system, *thread, spent);
}

void note_time_executed(Thread& thread) {
  const Instant now = std::chrono::steady_clock::now();
  thread.executed += now - std::exchange(thread.run->noted_at, now);
}

bool is_cpu_clock(clockid_t clock) {
  return clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID || clock < 0;
}

clockid_t pin_cpu_clock(clockid_t clock, const Thread& caller) {
  if (clock < 0 && owner_of(clock) != 0) return clock;
  const bool is_threads = clock < 0 ? (clock & of_thread) != 0 : clock == CLOCK_THREAD_CPUTIME_ID;
  return is_threads ? ~caller.id << owner_shift | of_thread : cpu_clock_of(caller.process);
}

clockid_t cpu_clock_of(const Process& process) { return ~process.id << owner_shift; }

bool is_usable_cpu_clock(System& system, clockid_t clock, const Thread& caller) {
  const clockid_t pinned = pin_cpu_clock(clock, caller);
  if (!cpu_time_on(system, pinned)) return false;
  if (system.has(quirk::unchecked_arguments)) return true;
  if (clock < 0 && (clock & kind_bits) == kind_bits) return false;
  return (pinned & of_thread) == 0 ||
         &system.find_thread(owner_of(pinned))->process == &caller.process;
}

std::optional<Duration> cpu_time_on(System& system, clockid_t clock) {
  if ((clock & of_thread) != 0) {
    const Thread* thread = system.find_thread(owner_of(clock));
    return thread != nullptr ? std::optional(thread->cpu_time.total) : std::nullopt;
  }
  const Process* process = system.find_process(owner_of(clock));
  return process != nullptr ? std::optional(process->cpu_time.total) : std::nullopt;
}

bool is_moved_by(clockid_t clock, const Thread& thread) {
  return owner_of(clock) == ((clock & of_thread) != 0 ? thread.id : thread.process.id);
}

}  // namespace perdure::kernel
