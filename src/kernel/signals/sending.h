#pragma once

#include "base/result.h"
#include "kernel/system.h"

namespace perdure::kernel {

/// For each thread and each process. Past it, sending a queued signal fails with EAGAIN, but
/// kill(2) merges it with any of its number.
inline constexpr std::size_t pending_signals_max = 1024;

enum class Disposition { ignore, end, stop, handle };

[[nodiscard]] Disposition disposition(const Process& process, int signal);

[[nodiscard]] siginfo_t signal_from(const System& system, const Process& sender, int signal,
                                    int code);
[[nodiscard]] siginfo_t signal_from_kernel(int signal);

/// These only queue it. The scheduler acts on it before any thread runs again.
Result<> send_signal(System& system, Thread& thread, const siginfo_t& info);
Result<> send_signal(System& system, Process& process, const siginfo_t& info);
/// For a POSIX timer with none pending. It is neither merged with another nor refused. It goes to
/// the whole process if `thread` is null.
void send_timer_signal(System& system, Process& process, Thread* thread, const siginfo_t& info);
/// For a fault, which ends the process if it is blocked or ignored.
void force_signal(System& system, Thread& thread, const siginfo_t& info);
/// Drops these from the pending signals of the process and its threads.
void discard_signals(System& system, Process& process, SignalSet signals);

/// Such as "SIGSEGV at 0x0".
[[nodiscard]] std::string describe(const siginfo_t& info);

}  // namespace perdure::kernel
