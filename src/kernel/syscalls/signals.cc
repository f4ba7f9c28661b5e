// Actions, masks, sending and waiting. ../signals has the mechanism.

#include <sys/syscall.h>

#include "kernel/limits.h"
#include "kernel/objects/process_file.h"
#include "kernel/objects/signal_file.h"
#include "kernel/signals/delivery.h"
#include "kernel/signals/frame.h"
#include "kernel/signals/sending.h"
#include "kernel/syscalls/families.h"
#include "kernel/waiting.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

/// Linux clears the others, which is how a program learns what it lacks. The last two are
/// SA_RESTORER and SA_EXPOSE_TAGBITS.
constexpr std::uint64_t action_flags = SA_NOCLDSTOP | SA_NOCLDWAIT | SA_SIGINFO | SA_ONSTACK |
                                       SA_RESTART | SA_NODEFER | SA_RESETHAND | 0x0400'0000 | 0x800;

Reply sys_sigaction(Syscall& call, int signal, Address action_at, Address old_at,
                    std::size_t set_size) {
  if (!is_signal(signal) || set_size != sizeof(SignalSet)) return fail(EINVAL);
  Process& process = call.process();
  const SignalAction old = process.action(signal);
  if (action_at != 0) {
    if ((signal_bit(signal) & uncatchable_signals) != 0) return fail(EINVAL);
    auto action = TRY(call.read<SignalAction>(action_at));
    action.mask &= ~uncatchable_signals;
    if (!call.has(quirk::simple_signals)) action.flags &= action_flags;
    process.actions[signal] = action;
    if (disposition(process, signal) == Disposition::ignore) {
      discard_signals(call.system(), process, signal_bit(signal));
    }
  }
  TRY(call.write_if_asked(old_at, old));
  return 0;
}

Result<SignalSet> changed_mask(SignalSet mask, int how, SignalSet signals) {
  switch (how) {
    case SIG_BLOCK:
      return mask | signals;
    case SIG_UNBLOCK:
      return mask & ~signals;
    case SIG_SETMASK:
      return signals;
    default:
      return fail(EINVAL);
  }
}

Reply sys_sigprocmask(Syscall& call, int how, Address set_at, Address old_at,
                      std::size_t set_size) {
  if (set_size != sizeof(SignalSet)) return fail(EINVAL);
  const SignalSet old = call.thread().mask;
  if (set_at != 0) {
    const SignalSet signals = TRY(call.read<SignalSet>(set_at));
    call.thread().mask = TRY(changed_mask(old, how, signals)) & ~uncatchable_signals;
  }
  TRY(call.write_if_asked(old_at, old));
  return 0;
}

Reply sys_sigpending(Syscall& call, Address set, std::size_t set_size) {
  if (set_size != sizeof(SignalSet)) return fail(EINVAL);
  TRY(call.write(set, pending_signals(call.thread()) & call.thread().mask));
  return 0;
}

Reply sys_sigaltstack(Syscall& call, Address stack_at, Address old_at) {
  const SignalStack old = signal_stack_of(call.thread());
  if (stack_at != 0) {
    const auto stack = TRY(call.read<SignalStack>(stack_at));
    TRY(set_signal_stack(call.thread(), stack));
  }
  TRY(call.write_if_asked(old_at, old));
  return 0;
}

Reply sys_sigreturn(Syscall& call) {
  if (!leave_handler(call.thread()))
    force_signal(call.system(), call.thread(), signal_from_kernel(SIGSEGV));
  return call.thread().registers.rax;
}

Reply sys_pause(Syscall& call) { return Wait(call).park(); }

Reply sys_sigsuspend(Syscall& call, Address mask, std::size_t set_size) {
  if (mask == 0) return fail(EFAULT);
  TRY(Wait(call).use_mask(mask, set_size));
  return sys_pause(call);
}

Reply sys_sigtimedwait(Syscall& call, Address set_at, Address info_at, Address timeout,
                       std::size_t set_size) {
  if (set_size != sizeof(SignalSet)) return fail(EINVAL);
  const SignalSet wanted = TRY(call.read<SignalSet>(set_at)) & ~uncatchable_signals;
  if (!call.has(quirk::unchecked_arguments)) TRY(read_timeout(call, timeout));
  if (const std::optional<siginfo_t> info = take_signal(call.system(), call.thread(), wanted)) {
    TRY(call.write_if_asked(info_at, *info));
    return info->si_signo;
  }
  const Wait wait(call);
  wait.limit_to(TRY(read_timeout(call, timeout)));
  return wait.expired() ? fail(EAGAIN) : wait.block();
}

// Only the image's own processes can be reached. Signal 0 just asks whether the target exists.

bool is_sendable(int signal) { return signal == 0 || is_signal(signal); }

/// As on Linux, kill(2) is not held to RLIMIT_SIGPENDING.
Result<> check_may_queue(const Syscall& call, const Process& receiver, const siginfo_t& info) {
  if (info.si_signo < first_queued_signal || info.si_code == SI_USER) return {};
  return check_signal_limit(call.system(), receiver);
}

Reply send_to_processes(const Syscall& call, int target, const siginfo_t& info) {
  if (!is_sendable(info.si_signo)) return fail(EINVAL);
  if (!call.has(quirk::plain_process_ids)) {
    if (target == init_process_id) return fail(EPERM);
    if (const Thread* thread = call.system().find_thread(target)) target = thread->process.id;
  }
  const auto is_target = [&](const Process& process) {
    if (target > 0) return process.id == target;
    if (target == -1) return &process != &call.process();
    return target == 0 ? process.group == call.process().group : -process.group == target;
  };
  Reply reply = fail(ESRCH);
  for (auto& [id, process] : call.system().processes()) {
    if (process.reaped || !is_target(process)) continue;
    TRY(check_may_queue(call, process, info));
    if (info.si_signo != 0) TRY(send_signal(call.system(), process, info));
    reply = 0;
  }
  return reply;
}

/// `process` is 0 for any.
Reply send_to_thread(const Syscall& call, int process, int id, const siginfo_t& info) {
  if (id <= 0) return fail(EINVAL);
  if (!is_sendable(info.si_signo)) return fail(EINVAL);
  Thread* thread = call.system().find_thread(id);
  if (thread == nullptr || (process != 0 && thread->process.id != process)) return fail(ESRCH);
  TRY(check_may_queue(call, thread->process, info));
  if (info.si_signo != 0) TRY(send_signal(call.system(), *thread, info));
  return 0;
}

Reply sys_kill(Syscall& call, int target, int signal) {
  return send_to_processes(call, target,
                           signal_from(call.system(), call.process(), signal, SI_USER));
}

Reply sys_tkill(Syscall& call, int id, int signal) {
  return send_to_thread(call, 0, id, signal_from(call.system(), call.process(), signal, SI_TKILL));
}

Reply sys_tgkill(Syscall& call, int process, int id, int signal) {
  if (process <= 0) return fail(EINVAL);
  return send_to_thread(call, process, id,
                        signal_from(call.system(), call.process(), signal, SI_TKILL));
}

/// A thread may pose as the kernel, or as kill(2), only to itself.
Result<siginfo_t> read_info(const Syscall& call, int target, int signal, Address address) {
  auto info = TRY(call.read<siginfo_t>(address));
  const bool is_posing = info.si_code >= 0 || info.si_code == SI_TKILL;
  if (is_posing && target != call.thread().id && !call.has(quirk::unchecked_arguments))
    return fail(EPERM);
  info.si_signo = signal;
  return info;
}

Reply sys_sigqueueinfo(Syscall& call, int process, int signal, Address info) {
  if (process <= 0) return fail(ESRCH);
  return send_to_processes(call, process, TRY(read_info(call, process, signal, info)));
}

Reply sys_tgsigqueueinfo(Syscall& call, int process, int id, int signal, Address info) {
  if (process <= 0) return fail(EINVAL);
  return send_to_thread(call, process, id, TRY(read_info(call, id, signal, info)));
}

Reply sys_pidfd_send_signal(Syscall& call, int descriptor, int signal, Address info, int flags) {
  if (flags != 0) return fail(EINVAL);
  const int process = TRY(ProcessFile::process_behind(call, descriptor));
  if (info != 0 && !call.has(quirk::unchecked_arguments) && TRY(call.read<int>(info)) != signal)
    return fail(EINVAL);
  return info != 0 ? sys_sigqueueinfo(call, process, signal, info)
                   : sys_kill(call, process, signal);
}

Reply sys_signalfd4(Syscall& call, int descriptor, Address set_at, std::size_t set_size,
                    int flags) {
  if (set_size != sizeof(SignalSet) || (flags & ~(O_NONBLOCK | O_CLOEXEC)) != 0)
    return fail(EINVAL);
  const SignalSet wanted = TRY(call.read<SignalSet>(set_at)) & ~uncatchable_signals;
  if (descriptor == -1) {
    const auto file = std::make_shared<SignalFile>(call.system(), wanted, flags);
    return TRY(call.process().descriptors.add(file, (flags & O_CLOEXEC) != 0));
  }
  const auto file = std::dynamic_pointer_cast<SignalFile>(TRY(call.caller().file(descriptor)));
  if (!file) return fail(EINVAL);
  file->set_wanted(wanted);
  return descriptor;
}

Reply sys_signalfd(Syscall& call, int descriptor, Address set, std::size_t set_size) {
  return sys_signalfd4(call, descriptor, set, set_size, 0);
}

}  // namespace

void add_signal_calls(Table& table) {
  table.add(SYS_rt_sigaction, "rt_sigaction", sys_sigaction);
  table.add(SYS_rt_sigprocmask, "rt_sigprocmask", sys_sigprocmask);
  table.add(SYS_rt_sigpending, "rt_sigpending", sys_sigpending);
  table.add(SYS_sigaltstack, "sigaltstack", sys_sigaltstack);
  table.add(SYS_rt_sigreturn, "rt_sigreturn", sys_sigreturn);
  table.add(SYS_pause, "pause", sys_pause);
  table.add(SYS_rt_sigsuspend, "rt_sigsuspend", sys_sigsuspend);
  table.add(SYS_rt_sigtimedwait, "rt_sigtimedwait", sys_sigtimedwait);
  table.add(SYS_signalfd, "signalfd", sys_signalfd);
  table.add(SYS_signalfd4, "signalfd4", sys_signalfd4);
  table.add(SYS_pidfd_send_signal, "pidfd_send_signal", sys_pidfd_send_signal);
  table.add(SYS_kill, "kill", sys_kill);
  table.add(SYS_tkill, "tkill", sys_tkill);
  table.add(SYS_tgkill, "tgkill", sys_tgkill);
  table.add(SYS_rt_sigqueueinfo, "rt_sigqueueinfo", sys_sigqueueinfo);
  table.add(SYS_rt_tgsigqueueinfo, "rt_tgsigqueueinfo", sys_tgsigqueueinfo);
}

}  // namespace perdure::kernel
