// Who a thread is: its IDs, user, name and limits.

#include <asm/prctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>

#include "kernel/exec.h"
#include "kernel/syscalls/families.h"
#include "kernel/system.h"

namespace perdure::kernel {
namespace {

constexpr std::uint32_t unchanged_id = -1;

/// 0 is the caller.
Result<Process*> process_of(const Syscall& call, int id) {
  Process* process = id == 0 ? &call.process() : call.system().find_process(id);
  if (process == nullptr) return fail(ESRCH);
  return process;
}

Reply sys_getpid(Syscall& call) { return call.process().id; }
Reply sys_gettid(Syscall& call) { return call.thread().id; }
Reply sys_getppid(Syscall& call) { return call.process().parent; }
Reply sys_getpgrp(Syscall& call) { return call.process().group; }
Reply sys_getpgid(Syscall& call, int id) { return TRY(process_of(call, id))->group; }
Reply sys_getsid(Syscall& call, int id) { return TRY(process_of(call, id))->session; }

Reply sys_setpgid(Syscall& call, int id, int group) {
  if (group < 0) return fail(EINVAL);
  Process& process = *TRY(process_of(call, id));
  if (&process != &call.process() && process.parent != call.process().id) return fail(ESRCH);
  process.group = group == 0 ? process.id : group;
  return 0;
}

Reply sys_setsid(Syscall& call) {
  Process& process = call.process();
  if (process.group == process.id) return fail(EPERM);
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
  if (((ids != own && ids != unchanged_id) || ...)) return fail(EPERM);
  return 0;
}

Reply sys_getgroups(Syscall& call, int capacity, Address groups) {
  if (capacity < 0) return fail(EINVAL);
  if (capacity > 0) TRY(call.write(groups, call.system().spec().gid()));
  return 1;
}

/// Of the limits that a program sets, only those on descriptors, the stack and threads are
/// enforced.
Reply sys_prlimit(Syscall& call, int id, int resource, Address limit_at, Address old_at) {
  if (resource < 0 || resource >= RLIM_NLIMITS) return fail(EINVAL);
  Process& process = *TRY(process_of(call, id));
  const rlimit old = process.limit(resource);
  if (limit_at != 0) {
    const auto limit = TRY(call.read<rlimit>(limit_at));
    if (limit.rlim_cur > limit.rlim_max) return fail(EINVAL);
    if (limit.rlim_max > old.rlim_max) return fail(EPERM);
    process.limits[resource] = limit;
    if (resource == RLIMIT_NOFILE) process.descriptors.set_limit(static_cast<int>(limit.rlim_cur));
    if (resource == RLIMIT_STACK && process.space) process.space->grow_stack(limit.rlim_cur);
  }
  TRY(call.write_if_asked(old_at, old));
  return 0;
}

Reply sys_getrlimit(Syscall& call, int resource, Address limit) {
  return sys_prlimit(call, 0, resource, 0, limit);
}

Reply sys_setrlimit(Syscall& call, int resource, Address limit) {
  return sys_prlimit(call, 0, resource, limit, 0);
}

/// A group's or user's priority is taken to be the caller's.
Result<Process*> priority_holder(const Syscall& call, int which, int id) {
  if (which < PRIO_PROCESS || which > PRIO_USER) return fail(EINVAL);
  if (which != PRIO_PROCESS) return &call.process();
  const Thread* thread = call.system().find_thread(id);
  return thread != nullptr ? &thread->process : process_of(call, id);
}

Reply sys_getpriority(Syscall& call, int which, int id) {
  return PRIO_MAX - TRY(priority_holder(call, which, id))->nice;
}

Reply sys_setpriority(Syscall& call, int which, int id, int nice) {
  Process& process = *TRY(priority_holder(call, which, id));
  if (nice < process.nice) return fail(EACCES);
  process.nice = std::min(nice, PRIO_MAX - 1);
  return 0;
}

Reply set_name(const Syscall& call, Address address) {
  Result<std::string> name = call.read_string(address, thread_name_bytes_max);
  if (!name && name.error().code == ENAMETOOLONG) {
    name = call.read_bytes(address, thread_name_bytes_max - 1);
  }
  call.thread().name = TRY(std::move(name));
  return 0;
}

Reply sys_prctl(Syscall& call, int option, std::uint64_t argument) {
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
