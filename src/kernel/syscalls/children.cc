// Starting threads and processes, and waiting for processes.

#include <sched.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "kernel/exit.h"
#include "kernel/limits.h"
#include "kernel/objects/process_file.h"
#include "kernel/syscalls/families.h"
#include "kernel/upgrade/heirs.h"
#include "kernel/usage.h"
#include "kernel/waiting.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

/// What a thread shares with the rest of its process. It is all of these or none.
constexpr std::uint64_t thread_flags =
    CLONE_THREAD | CLONE_SIGHAND | CLONE_FS | CLONE_FILES | CLONE_VM;
constexpr std::uint64_t other_known_flags = CSIGNAL | CLONE_VM | CLONE_VFORK | CLONE_SYSVSEM |
                                            CLONE_DETACHED | CLONE_SETTLS | CLONE_PARENT_SETTID |
                                            CLONE_CHILD_SETTID | CLONE_CHILD_CLEARTID;

const files::Key vfork_child("vfork child");

Result<std::shared_ptr<Space>> space_for_child(const Syscall& call, std::uint64_t flags) {
  const std::shared_ptr<Space>& space = call.process().space;
  if ((flags & CLONE_VM) != 0) return space;
  // The copy is of its touched pages, which are at most all those of the image.
  const std::uint64_t mapped = space->charged_bytes();
  TRY(call.system().check_memory_for(std::min(mapped, call.system().memory_in_use(mapped))));
  return call.system().copy_space(*space);
}

Result<Process*> start_process(const Syscall& call, std::uint64_t flags) {
  System& system = call.system();
  const int exit_signal = static_cast<int>(flags & CSIGNAL);
  if (exit_signal > signal_max) return fail(EINVAL);
  if (system.processes().size() >= processes_max) return fail(EAGAIN);
  std::shared_ptr<Space> space = TRY(space_for_child(call, flags));

  const Process& parent = call.process();
  Process& child = system.add_process(system.new_id(), parent.context);
  child.parent = parent.id;
  child.group = parent.group;
  child.session = parent.session;
  child.space = std::move(space);
  child.descriptors = parent.descriptors;
  child.actions = parent.actions;
  child.limits = parent.limits;
  if (!call.has(quirk::no_resource_limits)) start_limits(child);
  child.nice = call.thread().nice;
  child.dumpable = parent.dumpable;
  child.started_at = call.outside().time.last_clocks().boot;
  child.exit_signal = exit_signal;
  child.holds_parent = (flags & CLONE_VFORK) != 0;
  return &child;
}

/// A copy of the caller, as it returns from the call.
Thread& copy_thread(const Syscall& call, int id, Process& process) {
  const Thread& original = call.thread();
  Thread& thread = call.system().add_thread(id, process);
  note_start(thread, original);
  thread.name = original.name;
  thread.mask = original.mask;
  thread.nice = original.nice;
  thread.cores = original.cores;
  thread.timer_slack_ns = thread.first_timer_slack_ns = original.timer_slack_ns;
  if (&process != &original.process) thread.signal_stack = original.signal_stack;
  thread.vector_state = original.process.space->vector_state_of(original);
  thread.registers = original.registers;
  thread.registers.rax = 0;
  return thread;
}

Reply wait_for_vfork_child(const Syscall& call, std::uint64_t new_child) {
  const int id = static_cast<int>(call.thread().memo.first(vfork_child, new_child));
  const Process* child = call.system().find_process(id);
  if (child != nullptr && child->holds_parent) return files::blocked();
  return id;
}

Reply sys_clone(Syscall& call, std::uint32_t flags, Address stack, Address id_for_parent,
                Address id_for_child, Address tls) {
  System& system = call.system();
  if (call.thread().memo.note(vfork_child) != nullptr) return wait_for_vfork_child(call, 0);
  const bool is_thread = (flags & thread_flags) == thread_flags;
  const bool holds_for_thread =
      is_thread && (flags & CLONE_VFORK) != 0 && !call.has(quirk::unreported_unsupported);
  if ((flags & ~other_known_flags & ~(is_thread ? thread_flags : 0)) != 0 || holds_for_thread) {
    return call.unsupported(fmt::format("clone flags {:#x}", flags), EINVAL);
  }
  if ((flags & CLONE_SETTLS) != 0 && tls >= segment_base_limit) return fail(EPERM);
  if (system.threads().size() >= call.process().limit(RLIMIT_NPROC).rlim_cur) return fail(EAGAIN);

  Process& process = is_thread ? call.process() : *TRY(start_process(call, flags));
  Thread& thread = copy_thread(call, is_thread ? system.new_id() : process.id, process);
  if (stack != 0) thread.registers.rsp = stack;
  if ((flags & CLONE_SETTLS) != 0) thread.registers.fs_base = tls;
  if ((flags & CLONE_CHILD_CLEARTID) != 0) thread.clear_id_at = id_for_child;
  // Linux passes over a bad address in these two.
  if ((flags & CLONE_PARENT_SETTID) != 0) std::ignore = call.write(id_for_parent, thread.id);
  if ((flags & CLONE_CHILD_SETTID) != 0) {
    std::ignore = process.space->memory().write_value(id_for_child, thread.id);
  }
  return is_thread ? thread.id : wait_for_vfork_child(call, thread.id);
}

Reply sys_fork(Syscall& call) { return sys_clone(call, SIGCHLD, 0, 0, 0, 0); }

Reply sys_vfork(Syscall& call) {
  return sys_clone(call, CLONE_VM | CLONE_VFORK | SIGCHLD, 0, 0, 0, 0);
}

/// What wait(2) has to tell of one child.
struct Report {
  Process* child = nullptr;
  int wait_status = 0;
};

std::optional<int> status_to_report(const Process& child, int options) {
  if (child.awaits_writes) return std::nullopt;
  if (child.wait_status) return (options & WEXITED) != 0 ? child.wait_status : std::nullopt;
  const int needed = child.stopped ? WSTOPPED : WCONTINUED;
  return (options & needed) != 0 ? child.unreported_change : std::nullopt;
}

/// Those of both calls.
constexpr int wait_options = WNOHANG | WSTOPPED | WCONTINUED | __WNOTHREAD | __WALL | __WCLONE;

/// A child that does not send SIGCHLD is waited for only by those who ask for such.
bool is_of_kind(const Syscall& call, const Process& child, int options) {
  if (call.has(quirk::one_kind_of_child) || (options & __WALL) != 0) return true;
  return (child.exit_signal != SIGCHLD) == ((options & __WCLONE) != 0);
}

/// Under WNOHANG it may name no child. `id` 0 with P_PGID is the caller's own group.
Result<Report> await_child(const Syscall& call, idtype_t type, int id, int options) {
  if (!call.has(quirk::unchecked_arguments)) {
    if ((options & ~(wait_options | WEXITED | WNOWAIT)) != 0) return fail(EINVAL);
    if ((type == P_PID && id <= 0) || (type == P_PGID && id < 0)) return fail(EINVAL);
    if ((options & __WNOTHREAD) != 0 && call.system().threads_of(call.process()).size() > 1) {
      return call.unsupported("__WNOTHREAD in a process with threads", EINVAL);
    }
  }
  if (type == P_PGID && id == 0) id = call.process().group;
  bool any = false;
  for (auto& [child_id, child] : call.system().processes()) {
    if (child.parent != call.process().id || child.reaped || !is_of_kind(call, child, options))
      continue;
    if ((type == P_PID && child_id != id) || (type == P_PGID && child.group != id)) continue;
    if (const auto status = status_to_report(child, options)) return Report{&child, *status};
    any = true;
  }
  if (!any) return fail(ECHILD);
  if ((options & WNOHANG) != 0) return Report{};
  return files::waiting();
}

/// Gives the child's usage, and unless WNOWAIT is set, makes sure that it is not reported again.
Result<> take_report(const Syscall& call, Process& child, int options, Address usage) {
  const CpuTime cpu_time = child.cpu_time + child.children_cpu_time;
  const std::uint64_t peak_bytes = std::max(child.peak_bytes, child.children_peak_bytes);
  if ((options & WNOWAIT) == 0) {
    child.unreported_change.reset();
    child.reaped = child.wait_status.has_value();
  }
  if (child.reaped) {
    Process& parent = call.process();
    parent.children_cpu_time = parent.children_cpu_time + cpu_time;
    parent.children_peak_bytes = std::max(parent.children_peak_bytes, peak_bytes);
  }
  return call.write_if_asked(usage, to_rusage(cpu_time, peak_bytes));
}

Reply sys_wait4(Syscall& call, int id, Address status, int options, Address usage) {
  if (id == std::numeric_limits<int>::min()) return fail(ESRCH);
  if ((options & (WNOWAIT | WEXITED)) != 0) return fail(EINVAL);
  const idtype_t type = id > 0 ? P_PID : (id == -1 ? P_ALL : P_PGID);
  const auto [child, wait_status] = TRY(await_child(call, type, std::abs(id), options | WEXITED));
  if (child == nullptr) return 0;
  TRY(take_report(call, *child, options, usage));
  TRY(call.write_if_asked(status, wait_status));
  return child->id;
}

Reply sys_waitid(Syscall& call, int type, int id, Address info, int options, Address usage) {
  bool is_impatient = false;
  if (type == P_PIDFD) {
    type = P_PID;
    is_impatient = (TRY(call.caller().file(id))->flags() & O_NONBLOCK) != 0 &&
                   (options & WNOHANG) == 0 && !call.has(quirk::fewer_options);
    id = TRY(ProcessFile::process_behind(call, id));
  }
  if (type != P_ALL && type != P_PID && type != P_PGID) return fail(EINVAL);
  if ((options & (WEXITED | WSTOPPED | WCONTINUED)) == 0) return fail(EINVAL);
  const auto [child, wait_status] = TRY(
      await_child(call, static_cast<idtype_t>(type), id, options | (is_impatient ? WNOHANG : 0)));
  if (child == nullptr && is_impatient) return fail(EAGAIN);
  if (child != nullptr) TRY(take_report(call, *child, options, usage));
  TRY(call.write_if_asked(
      info, child != nullptr ? child_changed(call.system(), *child, wait_status) : siginfo_t{}));
  return 0;
}

Reply sys_pidfd_open(Syscall& call, int id, int flags) {
  if (id <= 0 || (flags & ~O_NONBLOCK) != 0) return fail(EINVAL);
  if (call.system().find_process(id) == nullptr) {
    const bool is_thread =
        call.system().find_thread(id) != nullptr && !call.has(quirk::plain_process_ids);
    return fail(is_thread ? EINVAL : ESRCH);
  }
  const auto file = std::make_shared<ProcessFile>(call.system(), id, flags);
  return TRY(call.process().descriptors.add(file, true));
}

}  // namespace

void add_child_calls(Table& table) {
  table.add(SYS_clone, "clone", sys_clone);
  // The C library falls back to clone.
  table.add_constant(SYS_clone3, "clone3", -ENOSYS);
  table.add(SYS_fork, "fork", sys_fork);
  table.add(SYS_vfork, "vfork", sys_vfork);
  table.add(SYS_pidfd_open, "pidfd_open", sys_pidfd_open);
  table.add(SYS_wait4, "wait4", sys_wait4);
  table.add(SYS_waitid, "waitid", sys_waitid);
}

}  // namespace perdure::kernel
