#include "kernel/signals/delivery.h"

#include <algorithm>
#include <bit>

#include "kernel/exit.h"
#include "kernel/signals/frame.h"
#include "kernel/signals/sending.h"
#include "kernel/signals/stopping.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

int lowest(SignalSet signals) { return std::countr_zero(signals) + 1; }

SignalSet signals_in(const PendingSignals& pending) {
  SignalSet signals = 0;
  for (const siginfo_t& info : pending) signals |= signal_bit(info.si_signo);
  return signals;
}

/// In Linux's order. A fault comes first, so that its handler sees the registers of the fault.
int first_of(const System& system, const Thread& thread, SignalSet signals) {
  constexpr SignalSet of_faults = signal_bit(SIGSEGV) | signal_bit(SIGBUS) | signal_bit(SIGILL) |
                                  signal_bit(SIGTRAP) | signal_bit(SIGFPE) | signal_bit(SIGSYS);
  if (system.has(quirk::signals_by_number)) return lowest(signals);
  for (const siginfo_t& info : thread.pending) {
    if (info.si_code > SI_USER && (signal_bit(info.si_signo) & signals & of_faults) != 0) {
      return info.si_signo;
    }
  }
  for (const SignalSet preferred : {signals_in(thread.pending), of_faults}) {
    if ((signals & preferred) != 0) signals &= preferred;
  }
  return lowest(signals);
}

/// Those that are pending for its process, and that another thread is to handle.
SignalSet left_to_first_thread(System& system, const Thread& thread) {
  // These go to whichever thread has used the time.
  constexpr SignalSet of_cpu_time =
      signal_bit(SIGPROF) | signal_bit(SIGVTALRM) | signal_bit(SIGXCPU);
  if (thread.id == thread.process.id || system.has(quirk::simple_signals)) return 0;
  const Thread* first = system.find_thread(thread.process.id);
  return first == nullptr ? 0 : ~(first->mask | of_cpu_time | signals_in(thread.pending));
}

/// The pending signals that are not blocked, and have this disposition.
SignalSet due_signals(System& system, const Thread& thread, Disposition wanted) {
  SignalSet due = 0;
  for (SignalSet left = pending_signals(thread) & ~thread.mask; left != 0; left &= left - 1) {
    if (disposition(thread.process, lowest(left)) == wanted) due |= signal_bit(lowest(left));
  }
  if (due != 0 && wanted == Disposition::handle) due &= ~left_to_first_thread(system, thread);
  return due;
}

void run_handler(System& system, Thread& thread, const siginfo_t& info) {
  const int signal = info.si_signo;
  const SignalAction action = thread.process.action(signal);
  const SignalSet mask_afterwards = std::exchange(thread.mask_to_restore, {}).value_or(thread.mask);
  if (!enter_handler(thread, info, action, mask_afterwards)) {
    // A handler for the fault would need a frame too.
    if (signal == SIGSEGV) thread.process.actions.erase(SIGSEGV);
    thread.mask = mask_afterwards;
    force_signal(system, thread, signal == SIGSEGV ? info : signal_from_kernel(SIGSEGV));
    return;
  }
  thread.mask |= action.mask;
  if ((action.flags & SA_NODEFER) == 0) thread.mask |= signal_bit(signal);
  if ((action.flags & SA_RESETHAND) == 0) return;
  thread.process.actions[signal].handler = SignalAction::by_default;
  if (system.has(quirk::simple_signals)) thread.process.actions.erase(signal);
}

}  // namespace

SignalSet pending_signals(const Thread& thread) {
  return signals_in(thread.pending) | signals_in(thread.process.pending);
}

std::optional<int> next_signal(System& system, const Thread& thread) {
  const SignalSet due = due_signals(system, thread, Disposition::end) |
                        due_signals(system, thread, Disposition::handle);
  return due == 0 ? std::nullopt : std::optional(first_of(system, thread, due));
}

bool has_signal_to_act_on(System& system, const Thread& thread) {
  if (thread.process.stopped) {
    return (pending_signals(thread) & (signal_bit(SIGCONT) | signal_bit(SIGKILL))) != 0;
  }
  return next_signal(system, thread) || due_signals(system, thread, Disposition::stop) != 0;
}

std::optional<siginfo_t> take_signal(const System& system, Thread& thread, SignalSet wanted) {
  wanted &= pending_signals(thread);
  if (wanted == 0) return std::nullopt;
  const int signal = first_of(system, thread, wanted);
  for (PendingSignals* pending : {&thread.pending, &thread.process.pending}) {
    const auto found = std::ranges::find(*pending, signal, &siginfo_t::si_signo);
    if (found == pending->end()) continue;
    const siginfo_t info = *found;
    pending->erase(found);
    if (info.si_code == SI_TIMER && thread.process.timers.contains(info.si_timerid)) {
      thread.process.timers.at(info.si_timerid).overruns = info.si_overrun;
    }
    return info;
  }
  return std::nullopt;
}

bool deliver_signals(System& system, Thread& thread) {
  bool acted = false;
  if (thread.process.stopped) {
    if (!has_signal_to_act_on(system, thread)) return false;
    if ((pending_signals(thread) & signal_bit(SIGKILL)) == 0)
      continue_process(system, thread.process);
    acted = true;
  }
  while (true) {
    if (take_signal(system, thread, due_signals(system, thread, Disposition::ignore))) continue;
    if (const auto fatal =
            take_signal(system, thread, due_signals(system, thread, Disposition::end))) {
      die_of(system, thread, *fatal);
      return true;
    }
    if (const auto stop =
            take_signal(system, thread, due_signals(system, thread, Disposition::stop))) {
      stop_process(system, thread.process, stop->si_signo);
      if (thread.process.stopped) return true;
      continue;
    }
    if (thread.progress) return acted;

    if (const auto caught =
            take_signal(system, thread, due_signals(system, thread, Disposition::handle))) {
      run_handler(system, thread, *caught);
      acted = true;
    } else if (thread.mask_to_restore) {
      thread.mask = *std::exchange(thread.mask_to_restore, {});
    } else {
      return acted;
    }
  }
}

}  // namespace perdure::kernel
