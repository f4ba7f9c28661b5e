#include "kernel/signals/sending.h"

#include <algorithm>
#include <cstring>

#include "files/mounts/read_ahead.h"
#include "outside/quirks.h"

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

/// A stop and a continuation cancel each other when they are sent, in all of a process's threads.
void cancel_opposites(System& system, Process& process, PendingSignals& pending, int signal) {
  if (system.has(quirk::lingering_stops)) {
    if (signal == SIGCONT) discard(pending, stopping_signals);
  } else if (signal == SIGCONT) {
    discard_signals(system, process, stopping_signals);
  } else if ((signal_bit(signal) & stopping_signals) != 0 && !process.stopped) {
    discard_signals(system, process, signal_bit(SIGCONT));
  }
}

/// A timer has a place of its own in the queue. Other senders share what room there is.
enum class Place { shared, own };

/// It is for the whole process if `thread` is null. An ignored signal is kept only while it is
/// blocked, since its action may yet change, or if it has a stopped process to continue.
Result<> enqueue(System& system, Process& process, Thread* thread, const siginfo_t& info,
                 Place place) {
  const int signal = info.si_signo;
  SignalSet mask = thread != nullptr ? thread->mask : 0;
  if (thread == nullptr) {
    if (process.wait_status) return {};
    if (info.si_code == SI_KERNEL || info.si_code == SI_TIMER)
      system.vfs().read_ahead().note_time_told();
    for (const Thread* each : system.threads_of(process)) mask |= each->mask;
  }
  // An operator must still be able to end the image.
  if (process.exiting_with && (signal != SIGKILL || info.si_code != SI_KERNEL)) return {};
  PendingSignals& pending = thread != nullptr ? thread->pending : process.pending;
  cancel_opposites(system, process, pending, signal);
  const bool is_needed = (mask & signal_bit(signal)) != 0 || (signal == SIGCONT && process.stopped);
  if (disposition(process, signal) == Disposition::ignore && !is_needed) return {};
  const bool is_lossy = system.has(quirk::lossy_signal_queue);
  const bool is_queued = signal >= first_queued_signal;
  if ((place == Place::shared || is_lossy) &&
      (!is_queued || pending.size() >= pending_signals_max)) {
    if (is_queued && (info.si_code != SI_USER || is_lossy)) return fail(EAGAIN);
    if (std::ranges::count(pending, signal, &siginfo_t::si_signo) > 0) return {};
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

Result<> send_signal(System& system, Thread& thread, const siginfo_t& info) {
  return enqueue(system, thread.process, &thread, info, Place::shared);
}

Result<> send_signal(System& system, Process& process, const siginfo_t& info) {
  return enqueue(system, process, nullptr, info, Place::shared);
}

void send_timer_signal(System& system, Process& process, Thread* thread, const siginfo_t& info) {
  std::ignore = enqueue(system, process, thread, info, Place::own);
}

void force_signal(System& system, Thread& thread, const siginfo_t& info) {
  const int signal = info.si_signo;
  if ((thread.mask & signal_bit(signal)) != 0 ||
      disposition(thread.process, signal) == Disposition::ignore) {
    thread.mask &= ~signal_bit(signal);
    thread.process.actions.erase(signal);
  }
  std::ignore = send_signal(system, thread, info);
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
