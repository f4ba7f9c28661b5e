// Who a thread is: its IDs, user, name and limits.

#include <asm/prctl.h>
#include <linux/capability.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>

#include "kernel/exec/exec.h"
#include "kernel/limits.h"
#include "kernel/syscalls/families.h"
#include "kernel/system.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

constexpr std::uint32_t unchanged_id = -1;

/// 0 is the caller. The ID of any of its threads names a process too.
Result<Process*> process_of(const Syscall& call, int id) {
  if (Process* process = id == 0 ? &call.process() : call.system().find_process(id)) return process;
  Thread* thread = call.system().find_thread(id);
  if (thread == nullptr || call.has(quirk::plain_process_ids)) return fail(ESRCH);
  return &thread->process;
}

bool is_init(const Syscall& call, int id) {
  return id == init_process_id && !call.has(quirk::plain_process_ids);
}

/// Any of its members, or null.
const Process* find_group(const Syscall& call, int group) {
  for (const auto& [id, process] : call.system().processes()) {
    if (process.group == group && !process.reaped) return &process;
  }
  return nullptr;
}

Reply sys_getpid(Syscall& call) { return call.process().id; }
Reply sys_gettid(Syscall& call) { return call.thread().id; }
Reply sys_getppid(Syscall& call) { return call.process().parent; }
Reply sys_getpgrp(Syscall& call) { return call.process().group; }
Reply sys_getpgid(Syscall& call, int id) {
  return is_init(call, id) ? id : TRY(process_of(call, id))->group;
}
Reply sys_getsid(Syscall& call, int id) {
  return is_init(call, id) ? id : TRY(process_of(call, id))->session;
}

Result<> check_may_join(const Syscall& call, const Process& process, int group) {
  const Process& caller = call.process();
  if (process.session != caller.session) return fail(EPERM);
  if (&process != &caller && process.has_executed) return fail(EACCES);
  // The first process leads the first group, so that setpgid(0, 0) changes nothing and succeeds.
  const bool is_first = &process == call.system().first_process() && group == process.id;
  if (process.session == process.id && !is_first) return fail(EPERM);
  const Process* member = find_group(call, group);
  if (group != process.id && (member == nullptr || member->session != caller.session)) {
    return fail(EPERM);
  }
  return {};
}

Reply sys_setpgid(Syscall& call, int id, int group) {
  if (group < 0) return fail(EINVAL);
  Process& process = *TRY(process_of(call, id));
  if (id != 0 && id != process.id) return fail(EINVAL);
  if (&process != &call.process() && process.parent != call.process().id) return fail(ESRCH);
  if (group == 0) group = process.id;
  if (!call.has(quirk::lax_process_groups)) TRY(check_may_join(call, process, group));
  process.group = group;
  return 0;
}

Reply sys_setsid(Syscall& call) {
  Process& process = call.process();
  if (process.group == process.id) return fail(EPERM);
  if (!call.has(quirk::lax_process_groups) && find_group(call, process.id) != nullptr)
    return fail(EPERM);
  return process.session = process.group = process.id;
}

/// Spec::uid or Spec::gid. The real, effective and saved IDs are all that one.
using Credential = std::uint32_t (outside::Spec::*)() const;

template <Credential credential>
Reply get_id(Syscall& call) {
  return (call.system().spec().*credential)();
}

template <Credential credential>
Reply get_ids(Syscall& call, Address real, Address effective, Address saved) {
  for (const Address address : {real, effective, saved}) {
    TRY(call.write(address, (call.system().spec().*credential)()));
  }
  return 0;
}

template <Credential credential, typename... Ids>
Reply set_ids(Syscall& call, Ids... ids) {
  const std::uint32_t own = (call.system().spec().*credential)();
  if (sizeof...(ids) == 1 && ((ids == unchanged_id) && ...) &&
      !call.has(quirk::unchecked_arguments))
    return fail(EINVAL);
  if (((ids != own && ids != unchanged_id) || ...))
    return call.refuse("change of user or group", EPERM);
  return 0;
}

Reply sys_getgroups(Syscall& call, int capacity, Address groups) {
  if (capacity < 0) return fail(EINVAL);
  if (capacity > 0) TRY(call.write(groups, call.system().spec().gid()));
  return 1;
}

Reply sys_prlimit(Syscall& call, int id, int resource, Address limit_at, Address old_at) {
  if (resource < 0 || resource >= RLIM_NLIMITS) return fail(EINVAL);
  Process& process = *TRY(process_of(call, id));
  const rlimit old = process.limit(resource);
  if (limit_at != 0) {
    const auto limit = TRY(call.read<rlimit>(limit_at));
    if (limit.rlim_cur > limit.rlim_max) return fail(EINVAL);
    if (limit.rlim_max > old.rlim_max) return call.refuse("raising of a hard limit", EPERM);
    set_limit(call.system(), process, resource, limit);
  }
  TRY(call.write_if_asked(old_at, old));
  return 0;
}

Reply sys_getrlimit(Syscall& call, int resource, Address limit) {
  if (limit == 0 && !call.has(quirk::unchecked_arguments)) return fail(EFAULT);
  return sys_prlimit(call, 0, resource, 0, limit);
}

Reply sys_setrlimit(Syscall& call, int resource, Address limit) {
  if (limit == 0 && !call.has(quirk::unchecked_arguments)) return fail(EFAULT);
  return sys_prlimit(call, 0, resource, limit, 0);
}

/// Where the priorities that a call names are kept.
Result<std::vector<int*>> priorities_of(const Syscall& call, int which, int id) {
  if (which < PRIO_PROCESS || which > PRIO_USER) return fail(EINVAL);
  const bool is_old = call.has(quirk::one_priority);
  // The old emulation kept one for each process, and took any group or user for the caller.
  if (is_old && which != PRIO_PROCESS) id = 0;
  const Thread* named = id == 0 ? &call.thread() : call.system().find_thread(id);
  const auto is_named = [&](const Process& process, int thread) {
    if (is_old) return process.id == (named != nullptr ? named->process.id : id);
    if (which == PRIO_PROCESS) return thread == (id == 0 ? call.thread().id : id);
    if (which == PRIO_PGRP) return process.group == (id == 0 ? call.process().group : id);
    return id == 0 || std::cmp_equal(id, call.system().spec().uid());
  };
  std::vector<int*> found;
  for (auto& [each, process] : call.system().processes()) {
    if (!process.reaped && is_named(process, each)) found.push_back(&process.nice);
  }
  for (auto& [each, thread] : call.system().threads()) {
    if (is_named(thread.process, each)) found.push_back(&thread.nice);
  }
  if (found.empty()) return fail(ESRCH);
  return found;
}

Reply sys_getpriority(Syscall& call, int which, int id) {
  int lowest = PRIO_MAX;
  for (const int* nice : TRY(priorities_of(call, which, id))) lowest = std::min(lowest, *nice);
  return PRIO_MAX - lowest;
}

Reply sys_setpriority(Syscall& call, int which, int id, int wanted) {
  Reply reply = 0;
  for (int* nice : TRY(priorities_of(call, which, id))) {
    if (wanted < *nice) reply = fail(EACCES);
    *nice = std::clamp(wanted, *nice, PRIO_MAX - 1);
  }
  return reply;
}

Reply set_name(const Syscall& call, Address address) {
  Result<std::string> name = call.read_string(address, thread_name_bytes_max);
  if (!name && name.error().code == ENAMETOOLONG) {
    name = call.read_bytes(address, thread_name_bytes_max - 1);
  }
  call.thread().name = TRY(std::move(name));
  return 0;
}

/// The options that the old emulation got wrong or lacked. Absent for any other.
std::optional<Reply> newer_prctl(const Syscall& call, int option, std::uint64_t argument) {
  constexpr std::uint64_t default_timer_slack_ns = 50'000;
  Process& process = call.process();
  Thread& thread = call.thread();
  switch (option) {
    case PR_SET_TIMERSLACK:
      thread.timer_slack_ns = argument != 0 ? argument : thread.first_timer_slack_ns;
      return 0;
    case PR_GET_TIMERSLACK:
      return thread.timer_slack_ns != 0 ? thread.timer_slack_ns : default_timer_slack_ns;
    case PR_GET_DUMPABLE:
      return process.dumpable ? 1 : 0;
    case PR_SET_DUMPABLE:
      if (argument > 1) return fail(EINVAL);
      process.dumpable = argument == 1;
      return 0;
    case PR_SET_NO_NEW_PRIVS:
      return argument == 1 ? Reply(0) : fail(EINVAL);
    case PR_CAPBSET_READ:
      return argument <= CAP_LAST_CAP ? Reply(0) : fail(EINVAL);
    case PR_SET_PDEATHSIG:
      if (argument > signal_max) return fail(EINVAL);
      process.parent_death_signal = static_cast<int>(argument);
      return 0;
    case PR_GET_PDEATHSIG:
      return call.write(argument, process.parent_death_signal) ? Reply(0) : fail(EFAULT);
    default:
      return std::nullopt;
  }
}

Reply sys_prctl(Syscall& call, int option, std::uint64_t argument) {
  if (!call.has(quirk::fewer_options)) {
    if (const std::optional<Reply> reply = newer_prctl(call, option, argument)) return *reply;
  } else if (option == PR_SET_DUMPABLE) {
    call.process().dumpable = argument != 0;
  }
  switch (option) {
    case PR_SET_NAME:
      return set_name(call, argument);
    case PR_GET_NAME: {
      std::array<char, thread_name_bytes_max> name{};
      std::ranges::copy(call.thread().name, name.begin());
      TRY(call.write(argument, name));
      return 0;
    }
    case PR_GET_DUMPABLE:
    case PR_GET_NO_NEW_PRIVS:
      return 1;
    case PR_SET_DUMPABLE:
    case PR_SET_NO_NEW_PRIVS:
    case PR_SET_TIMERSLACK:
    case PR_CAPBSET_READ:
    case PR_GET_SECCOMP:
      return 0;
    case PR_SET_VMA:
      return fail(EINVAL);
    default:
      return call.unsupported(fmt::format("prctl option {}", option), EINVAL);
  }
}

Reply sys_arch_prctl(Syscall& call, int option, Address address) {
  guest::Registers& registers = call.thread().registers;
  switch (option) {
    case ARCH_SET_FS:
    case ARCH_SET_GS:
      if (address >= segment_base_limit) return fail(EPERM);
      (option == ARCH_SET_FS ? registers.fs_base : registers.gs_base) = address;
      return 0;
    case ARCH_GET_FS:
    case ARCH_GET_GS:
      TRY(call.write(address, option == ARCH_GET_FS ? registers.fs_base : registers.gs_base));
      return 0;
    case ARCH_GET_CPUID:
    case ARCH_SET_CPUID:
      return call.unsupported("arch_prctl for cpuid", EINVAL);
    default:
      return fail(EINVAL);
  }
}

}  // namespace

void add_identity_calls(Table& table) {
  using Id = std::uint32_t;
  constexpr Credential uid = &outside::Spec::uid;
  constexpr Credential gid = &outside::Spec::gid;

  table.add(SYS_getpid, "getpid", sys_getpid);
  table.add(SYS_gettid, "gettid", sys_gettid);
  table.add(SYS_getppid, "getppid", sys_getppid);
  table.add(SYS_getpgrp, "getpgrp", sys_getpgrp);
  table.add(SYS_getpgid, "getpgid", sys_getpgid);
  table.add(SYS_getsid, "getsid", sys_getsid);
  table.add(SYS_setpgid, "setpgid", sys_setpgid);
  table.add(SYS_setsid, "setsid", sys_setsid);

  table.add(SYS_getuid, "getuid", get_id<uid>);
  table.add(SYS_geteuid, "geteuid", get_id<uid>);
  table.add(SYS_getgid, "getgid", get_id<gid>);
  table.add(SYS_getegid, "getegid", get_id<gid>);
  table.add(SYS_getresuid, "getresuid", get_ids<uid>);
  table.add(SYS_getresgid, "getresgid", get_ids<gid>);
  table.add<Id>(SYS_setuid, "setuid", set_ids<uid, Id>);
  table.add<Id>(SYS_setgid, "setgid", set_ids<gid, Id>);
  table.add<Id, Id>(SYS_setreuid, "setreuid", set_ids<uid, Id, Id>);
  table.add<Id, Id>(SYS_setregid, "setregid", set_ids<gid, Id, Id>);
  table.add<Id, Id, Id>(SYS_setresuid, "setresuid", set_ids<uid, Id, Id, Id>);
  table.add<Id, Id, Id>(SYS_setresgid, "setresgid", set_ids<gid, Id, Id, Id>);
  table.add(SYS_getgroups, "getgroups", sys_getgroups);
  // As on a kernel from before capabilities: there are none to have.
  table.add_constant(SYS_capget, "capget", -ENOSYS);
  table.add_constant(SYS_setgroups, "setgroups", -EPERM);

  table.add(SYS_prlimit64, "prlimit64", sys_prlimit);
  table.add(SYS_getrlimit, "getrlimit", sys_getrlimit);
  table.add(SYS_setrlimit, "setrlimit", sys_setrlimit);
  table.add(SYS_getpriority, "getpriority", sys_getpriority);
  table.add(SYS_setpriority, "setpriority", sys_setpriority);
  table.add(SYS_prctl, "prctl", sys_prctl);
  table.add(SYS_arch_prctl, "arch_prctl", sys_arch_prctl);
}

}  // namespace perdure::kernel
