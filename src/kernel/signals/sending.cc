#include "kernel/signals/sending.h"

#include <algorithm>
#include <cstring>

#include "files/mounts/read_ahead.h"

namespace perdure::kernel {
namespace {

constexpr SignalSet ignored_by_default =
    signal_bit(SIGCHLD) | signal_bit(SIGCONT) | signal_bit(SIGURG) | signal_bit(SIGWINCH);
constexpr SignalSet faults =
    signal_bit(SIGSEGV) | signal_bit(SIGBUS) | signal_bit(SIGILL) | signal_bit(SIGFPE);

void discard(PendingSignals& pending, SignalSet signals) {
  std::erase_if(pending,
                [=](const siginfo_t& info) { return (signal_bit(info.si_signo) & signals) != 0; });
}

/// An ignored signal is kept only while it is blocked, since its action may yet change, or if it
/// has a stopped process to continue.
Result<> enqueue(const Process& process, PendingSignals& pending, const siginfo_t& info,
                 SignalSet mask) {
  const int signal = info.si_signo;
  // An operator must still be able to end the image.
  if (process.exiting_with && (signal != SIGKILL || info.si_code != SI_KERNEL)) return {};
  if (signal == SIGCONT) discard(pending, stopping_signals);
  const bool is_needed = (mask & signal_bit(signal)) != 0 || (signal == SIGCONT && process.stopped);
  if (disposition(process, signal) == Disposition::ignore && !is_needed) return {};
  if (signal < first_queued_signal) {
    if (std::ranges::count(pending, signal, &siginfo_t::si_signo) > 0) return {};
  } else if (pending.size() >= pending_signals_max) {
    return fail(EAGAIN);
  }
  pending.push_back(info);
  return {};
}

}  // namespace

Disposition disposition(const Process& process, int signal) {
  switch (process.action(signal).handler) {
    case SignalAction::ignore:
      return Disposition::ignore;
    case SignalAction::by_default:
      if ((stopping_signals & signal_bit(signal)) != 0) return Disposition::stop;
      return (ignored_by_default & signal_bit(signal)) != 0 ? Disposition::ignore
                                                            : Disposition::end;
    default:
      return Disposition::handle;
  }
}

siginfo_t signal_from_kernel(int signal) {
  // Its padding reaches the program too.
  siginfo_t info;
  std::memset(&info, 0, sizeof info);
  info.si_signo = signal;
  info.si_code = SI_KERNEL;
  return info;
}

siginfo_t signal_from(const System& system, const Process& sender, int signal, int code) {
  siginfo_t info = signal_from_kernel(signal);
  info.si_code = code;
  info.si_pid = sender.id;
  info.si_uid = system.spec().uid();
  return info;
}

Result<> send_signal(Thread& thread, const siginfo_t& info) {
  return enqueue(thread.process, thread.pending, info, thread.mask);
}

Result<> send_signal(System& system, Process& process, const siginfo_t& info) {
  if (process.wait_status) return {};
  if (info.si_code == SI_KERNEL || info.si_code == SI_TIMER)
    system.vfs().read_ahead().note_time_told();
  SignalSet masks = 0;
  for (const Thread* thread : system.threads_of(process)) masks |= thread->mask;
  return enqueue(process, process.pending, info, masks);
}

void force_signal(Thread& thread, const siginfo_t& info) {
  const int signal = info.si_signo;
  if ((thread.mask & signal_bit(signal)) != 0 ||
      disposition(thread.process, signal) == Disposition::ignore) {
    thread.mask &= ~signal_bit(signal);
    thread.process.actions.erase(signal);
  }
  std::ignore = send_signal(thread, info);
}

void discard_signals(System& system, Process& process, SignalSet signals) {
  discard(process.pending, signals);
  for (Thread* thread : system.threads_of(process)) discard(thread->pending, signals);
}

std::string describe(const siginfo_t& info) {
  const char* name = sigabbrev_np(info.si_signo);
  if (name == nullptr) return fmt::format("signal {}", info.si_signo);
  const bool has_address =
      (faults & signal_bit(info.si_signo)) != 0 && info.si_code > 0 && info.si_code != SI_KERNEL;
  if (!has_address) return fmt::format("SIG{}", name);
  return fmt::format("SIG{} at {:#x}", name, reinterpret_cast<Address>(info.si_addr));
}

}  // namespace perdure::kernel
