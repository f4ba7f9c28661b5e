#pragma once

#include <ctime>
#include <optional>

#include "kernel/system.h"

/// Outside knows only the CPU time of the whole image. Threads take turns, so whatever it gains
/// between two readings belongs to the thread whose turn it was. In a parallel image it is
/// shared out by how long each has executed.
namespace perdure::kernel {

/// Takes a reading, which costs a log entry. Call it before the turn passes to another thread.
void charge_cpu_time(System& system);
/// In a parallel image, of a thread that is executing: brings `Thread::executed` up to now.
void note_time_executed(Thread& thread);

/// True also for the negative IDs that clock_getcpuclockid(3) makes.
[[nodiscard]] bool is_cpu_clock(clockid_t clock);
/// The same CPU clock, by an ID that means the same in any thread.
[[nodiscard]] clockid_t pin_cpu_clock(clockid_t clock, const Thread& caller);
/// The pinned clock of a process.
[[nodiscard]] clockid_t cpu_clock_of(const Process& process);
/// It exists, and is not that of another process's thread.
[[nodiscard]] bool is_usable_cpu_clock(System& system, clockid_t clock, const Thread& caller);
/// What a pinned clock showed at the last charge. Absent if its thread or process has gone.
[[nodiscard]] std::optional<Duration> cpu_time_on(System& system, clockid_t clock);
/// True if the pinned clock moves while this thread runs.
[[nodiscard]] bool is_moved_by(clockid_t clock, const Thread& thread);

}  // namespace perdure::kernel
