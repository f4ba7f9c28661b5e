#include "legacy/kernel/old_calls.h"

#include <sys/syscall.h>

#include <initializer_list>

#include "kernel/syscalls/families.h"
#include "perdure/abi.h"

namespace perdure::kernel {
namespace {

using Numbers = std::initializer_list<std::uint64_t>;

void add_handled(Table& table, std::size_t argument_count, Numbers numbers) {
  for (const std::uint64_t number : numbers) {
    Table::Entry entry = system_calls().entries().at(number);
    entry.argument_count = argument_count;
    table.add(number, std::move(entry));
  }
}

void add_constants(Table& table, std::int64_t reply, Numbers numbers) {
  for (const std::uint64_t number : numbers) {
    table.add_constant(number, system_calls().entries().at(number).name, reply);
  }
}

Table make_table() {
  Table table;
  // clang-format off
  add_handled(table, 0, {
      SYS_rt_sigreturn, SYS_sched_yield, SYS_pause, SYS_getpid, SYS_fork, SYS_vfork,
      SYS_getuid, SYS_getgid, SYS_geteuid, SYS_getegid, SYS_getppid, SYS_getpgrp, SYS_setsid,
      SYS_sync, SYS_gettid, PERDURE_SYS_OPEN_RESUMED, PERDURE_SYS_UPGRADE_POINT,
      PERDURE_SYS_UPGRADE_WANTED});
  add_handled(table, 1, {
      SYS_close, SYS_brk, SYS_pipe, SYS_dup, SYS_alarm, SYS_exit, SYS_uname, SYS_fsync,
      SYS_fdatasync, SYS_chdir, SYS_fchdir, SYS_rmdir, SYS_unlink, SYS_umask, SYS_sysinfo,
      SYS_times, SYS_setuid, SYS_setgid, SYS_getpgid, SYS_getsid, SYS_readahead, SYS_time,
      SYS_epoll_create, SYS_set_tid_address, SYS_fadvise64, SYS_timer_getoverrun,
      SYS_timer_delete, SYS_exit_group, SYS_sync_file_range, SYS_eventfd, SYS_epoll_create1,
      SYS_syncfs, PERDURE_SYS_ATTACH, PERDURE_SYS_CANCEL, PERDURE_SYS_GET_STATUS,
      PERDURE_SYS_ATTACH_START});
  add_handled(table, 2, {
      SYS_open, SYS_stat, SYS_fstat, SYS_lstat, SYS_munmap, SYS_ioctl, SYS_access, SYS_msync,
      SYS_dup2, SYS_nanosleep, SYS_getitimer, SYS_shutdown, SYS_listen, SYS_kill, SYS_fcntl,
      SYS_flock, SYS_truncate, SYS_ftruncate, SYS_getcwd, SYS_rename, SYS_mkdir, SYS_creat,
      SYS_link, SYS_symlink, SYS_chmod, SYS_fchmod, SYS_gettimeofday, SYS_getrlimit,
      SYS_getrusage, SYS_setpgid, SYS_setreuid, SYS_setregid, SYS_getgroups,
      SYS_rt_sigpending, SYS_rt_sigsuspend, SYS_sigaltstack, SYS_utime, SYS_mknod, SYS_statfs,
      SYS_fstatfs, SYS_getpriority, SYS_sched_setparam, SYS_sched_getparam, SYS_prctl,
      SYS_arch_prctl, SYS_setrlimit, SYS_tkill, SYS_timer_gettime, SYS_clock_gettime,
      SYS_clock_getres, SYS_utimes, SYS_set_robust_list, SYS_timerfd_create,
      SYS_timerfd_gettime, SYS_eventfd2, SYS_pipe2, SYS_getcpu, SYS_memfd_create,
      SYS_pidfd_open, PERDURE_SYS_JOURNAL_TRIM});
  add_handled(table, 3, {
      SYS_read, SYS_write, SYS_poll, SYS_lseek, SYS_mprotect, SYS_readv, SYS_writev,
      SYS_mincore, SYS_madvise, SYS_setitimer, SYS_socket, SYS_connect, SYS_accept,
      SYS_sendmsg, SYS_recvmsg, SYS_bind, SYS_getsockname, SYS_getpeername, SYS_execve,
      SYS_readlink, SYS_chown, SYS_fchown, SYS_lchown, SYS_setresuid, SYS_getresuid,
      SYS_setresgid, SYS_getresgid, SYS_rt_sigqueueinfo, SYS_setpriority,
      SYS_sched_setscheduler, SYS_sched_setaffinity, SYS_sched_getaffinity, SYS_getdents64,
      SYS_timer_create, SYS_tgkill, SYS_openat, SYS_mkdirat, SYS_mknodat, SYS_futimesat,
      SYS_unlinkat, SYS_symlinkat, SYS_fchmodat, SYS_faccessat, SYS_signalfd, SYS_dup3,
      SYS_getrandom, SYS_close_range, PERDURE_SYS_START, PERDURE_SYS_JOURNAL_START,
      PERDURE_SYS_JOURNAL_APPEND});
  add_handled(table, 4, {
      SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_pread64, SYS_pwrite64, SYS_sendfile,
      SYS_socketpair, SYS_wait4, SYS_rt_sigtimedwait, SYS_timer_settime, SYS_clock_nanosleep,
      SYS_epoll_wait, SYS_epoll_ctl, SYS_newfstatat, SYS_renameat, SYS_readlinkat,
      SYS_utimensat, SYS_fallocate, SYS_timerfd_settime, SYS_accept4, SYS_signalfd4,
      SYS_preadv, SYS_pwritev, SYS_rt_tgsigqueueinfo, SYS_prlimit64, SYS_sendmmsg,
      SYS_pidfd_send_signal, SYS_faccessat2, PERDURE_SYS_CALL});
  add_handled(table, 5, {
      SYS_select, SYS_mremap, SYS_setsockopt, SYS_getsockopt, SYS_clone, SYS_waitid,
      SYS_fchownat, SYS_linkat, SYS_ppoll, SYS_renameat2, SYS_execveat, SYS_statx,
      PERDURE_SYS_FINISH});
  add_handled(table, 6, {
      SYS_mmap, SYS_sendto, SYS_recvfrom, SYS_futex, SYS_pselect6, SYS_splice,
      SYS_epoll_pwait, SYS_copy_file_range, SYS_preadv2, SYS_pwritev2, SYS_epoll_pwait2,
      PERDURE_SYS_COLLECT});
  add_constants(table, -EOPNOTSUPP, {
      SYS_setxattr, SYS_lsetxattr, SYS_fsetxattr, SYS_getxattr, SYS_lgetxattr, SYS_fgetxattr,
      SYS_listxattr, SYS_llistxattr, SYS_flistxattr, SYS_removexattr, SYS_lremovexattr,
      SYS_fremovexattr});
  add_constants(table, -ENOSYS, {
      SYS_capget, SYS_mbind, SYS_get_mempolicy, SYS_membarrier, SYS_rseq, SYS_clone3,
      SYS_openat2});
  add_constants(table, -ENOSPC, {
      SYS_pkey_alloc});
  add_constants(table, -EPERM, {
      SYS_setgroups, SYS_mlock, SYS_mlockall, SYS_settimeofday, SYS_clock_settime, SYS_mlock2});
  add_constants(table, 0, {
      SYS_sched_getscheduler, SYS_sched_get_priority_max, SYS_sched_get_priority_min,
      SYS_munlock, SYS_munlockall});
  // clang-format on
  return table;
}

}  // namespace

const Table& old_system_calls() {
  static const Table table = make_table();
  return table;
}

}  // namespace perdure::kernel
