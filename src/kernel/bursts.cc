#include "kernel/bursts.h"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "files/mounts/early_writes.h"
#include "files/mounts/mounted_file.h"
#include "files/mounts/read_ahead.h"
#include "files/private/private_file.h"
#include "files/systems/streams.h"
#include "kernel/objects/event_counter.h"
#include "kernel/objects/pipe.h"
#include "kernel/records.h"
#include "kernel/system.h"
#include "outside/quirks.h"
#include "perdure/abi.h"
#include "perdure/ops.h"
#include "perdure/perdure.h"

namespace perdure::kernel {
namespace {

/// Which ways a system call can pass anything between the image and the outside.
struct Reach {
  bool tells = true;
  bool hears = true;
};
constexpr Reach inside{.tells = false, .hears = false};
constexpr Reach only_hears{.tells = false};
constexpr Reach only_tells{.hears = false};

template <typename Kind>
bool is(const files::File& file) {
  return dynamic_cast<const Kind*>(&file) != nullptr;
}

/// Its bytes are among the leftovers if the image is killed.
bool would_be_left_over(const files::File& file) {
  const auto* own = dynamic_cast<const files::PrivateFile*>(&file);
  return own != nullptr && own->inode().status.links > 0;
}

Reach reach_of_transfer(const Syscall& call, bool writes) {
  const auto found = call.caller().file(static_cast<int>(call.argument(0)));
  if (!found) return {};
  const files::File& file = **found;
  // A mounted file sees to both itself.
  if (is<files::MountedFile>(file) || is<PipeEnd>(file) || is<EventCounter>(file)) return inside;
  if (writes && !files::output_stream_of(file).empty()) return only_tells;
  if (writes && would_be_left_over(file) && !call.system().has(quirk::leftovers_ahead_of_bursts))
    return only_tells;
  // Any other such file is the image's own, or was pinned when it was opened.
  if (file.seekable() && !file.is_outward()) return inside;
  return writes ? Reach{} : only_hears;
}

Reach reach_of_clock(const Syscall& call) {
  return call.system().has(quirk::reads_ahead_of_clock) ? inside : only_hears;
}

bool is_timed_wait(const Syscall& futex) {
  const std::uint64_t command = futex.argument(1) & FUTEX_CMD_MASK;
  return command != FUTEX_WAKE && command != FUTEX_WAKE_BITSET && futex.argument(3) != 0;
}

/// A lease that lasts says nothing of its holder's writes, and it cannot wait for their server.
Reach reach_of_lease_upkeep(const Syscall& call) {
  if (call.system().has(quirk::renewals_behind_bursts)) return {};
  if (call.thread().registers.rax == PERDURE_SYS_GET_STATUS) return only_hears;
  const auto code = call.read<std::uint32_t>(call.argument(0) + offsetof(perdure_request, code));
  return code == PERDURE_OP_LEASE_RENEW ? only_hears : Reach{};
}

Reach reach_of(const Syscall& call) {
  switch (call.thread().registers.rax) {
    case SYS_read:
    case SYS_readv:
    case SYS_pread64:
    case SYS_preadv:
      return reach_of_transfer(call, false);
    case SYS_write:
    case SYS_writev:
    case SYS_pwrite64:
    case SYS_pwritev:
      return reach_of_transfer(call, true);
    case SYS_lseek:
      return call.argument(2) == SEEK_SET || call.argument(2) == SEEK_CUR ? inside : Reach{};
    case SYS_mmap:
      return (call.argument(3) & MAP_ANONYMOUS) != 0 ? inside : Reach{};
    case SYS_futex:
      return is_timed_wait(call) ? reach_of_clock(call) : inside;
    case stub::read_counter_call:
    case SYS_clock_gettime:
    case SYS_clock_nanosleep:
    case SYS_gettimeofday:
    case SYS_nanosleep:
    case SYS_time:
      return reach_of_clock(call);
    case PERDURE_SYS_CALL:
    case PERDURE_SYS_GET_STATUS:
      return reach_of_lease_upkeep(call);
    case stub::draw_call:
    case SYS_brk:
    case SYS_getpid:
    case SYS_getrandom:
    case SYS_getrusage:
    case SYS_gettid:
    case SYS_madvise:
    case SYS_mprotect:
    case SYS_munmap:
    case SYS_rt_sigaction:
    case SYS_rt_sigprocmask:
    case SYS_rt_sigreturn:
    case SYS_sched_yield:
    case SYS_wait4:
    case SYS_waitid:
      return inside;
    case SYS_accept:
    case SYS_accept4:
    case SYS_epoll_pwait:
    case SYS_epoll_wait:
    case SYS_pause:
    case SYS_poll:
    case SYS_ppoll:
    case SYS_pselect6:
    case SYS_recvfrom:
    case SYS_recvmsg:
    case SYS_rt_sigsuspend:
    case SYS_rt_sigtimedwait:
    case SYS_select:
      return only_hears;
    default:
      return {};
  }
}

}  // namespace

Result<> hold_for_early_writes(const Syscall& call) {
  files::EarlyWrites& writes = call.system().vfs().early_writes();
  return writes.has_burst() && reach_of(call).tells ? writes.finish() : Result<>();
}

bool may_outdate_read_ahead(const Syscall& call) {
  return call.system().vfs().read_ahead().has_reader() && reach_of(call).hears;
}

}  // namespace perdure::kernel
