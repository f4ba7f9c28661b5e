#include "kernel/write_behind/hearing.h"

#include <sys/syscall.h>

#include <algorithm>
#include <array>

#include "files/mounts/mounted_file.h"
#include "files/systems/streams.h"
#include "files/write_behind/write_behind.h"
#include "kernel/records.h"

namespace perdure::kernel::write_behind {
namespace {

/// A futex is among them, since it reaches others only through shared memory.
constexpr std::array silent_calls{
    SYS_access,         SYS_brk,          SYS_clock_gettime, SYS_clock_nanosleep,
    SYS_epoll_pwait,    SYS_epoll_wait,   SYS_faccessat,     SYS_faccessat2,
    SYS_fstat,          SYS_futex,        SYS_getcwd,        SYS_getegid,
    SYS_geteuid,        SYS_getgid,       SYS_getpid,        SYS_getppid,
    SYS_getrandom,      SYS_getrusage,    SYS_gettid,        SYS_gettimeofday,
    SYS_getuid,         SYS_lseek,        SYS_lstat,         SYS_madvise,
    SYS_mmap,           SYS_mprotect,     SYS_munmap,        SYS_nanosleep,
    SYS_newfstatat,     SYS_pause,        SYS_poll,          SYS_ppoll,
    SYS_pselect6,       SYS_readlink,     SYS_readlinkat,    SYS_rt_sigaction,
    SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_sched_yield,   SYS_select,
    SYS_stat,           SYS_statx,        SYS_time,          SYS_uname,
    SYS_wait4};
constexpr std::array writing_calls{SYS_write, SYS_writev, SYS_pwrite64, SYS_pwritev, SYS_pwritev2};

bool leaves_the_image(const Syscall& call, int descriptor) {
  const Result<files::FileRef> file = call.process().descriptors.get(descriptor);
  return file && (dynamic_cast<files::MountedFile*>(file->get()) != nullptr ||
                  !files::output_stream_of(**file).empty());
}

/// As raise(3) and abort(3) do. A parent would learn of a stop.
bool signals_itself(const Syscall& call, std::uint64_t number) {
  if (number != SYS_kill && number != SYS_tkill && number != SYS_tgkill) return false;
  const int self = number == SYS_tkill ? call.thread().id : call.process().id;
  const int signal = static_cast<int>(call.argument(number == SYS_tgkill ? 2 : 1));
  return static_cast<int>(call.argument(0)) == self && signal > 0 && signal < NSIG &&
         (signal_bit(signal) & stopping_signals) == 0;
}

bool may_have_been_heard(const Syscall& call, const Reply& reply) {
  const std::shared_ptr<Space>& space = call.process().space;
  if (space.use_count() > 1 || space->notes.shares_more_than_leases()) return true;
  const std::uint64_t number = call.thread().registers.rax;
  const auto is_among = [&](const auto& calls) {
    return std::ranges::any_of(calls, [&](int one) { return std::cmp_equal(one, number); });
  };
  if (is_among(silent_calls) || signals_itself(call, number)) return false;
  if (is_among(writing_calls)) return !leaves_the_image(call, static_cast<int>(call.argument(0)));
  // One that waits for a server has had no effect here, unless it has made a child.
  const bool awaits_server = !reply && reply.error().code == files::blocked_code;
  return !awaits_server || number == SYS_clone || number == SYS_vfork;
}

}  // namespace

void note_if_heard(const Syscall& call, const Reply& reply) {
  files::WriteBehind* writes = call.vfs().write_behind();
  const int process = call.process().id;
  if (writes != nullptr && writes->has_writes_by(process) && may_have_been_heard(call, reply)) {
    writes->on_heard(process);
  }
}

}  // namespace perdure::kernel::write_behind
