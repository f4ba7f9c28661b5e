#include "guest/host/host_features.h"

#include <asm/prctl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/fd.h"
#include "base/lifetime.h"
#include "guest/host/doorbell.h"
#include "guest/memory/written_pages.h"

namespace perdure::guest {
namespace {

/// A child makes a listener among this process's descriptors, and exits.
void try_listener(HostFeatures& features) {
  void* const page =
      ::mmap(nullptr, sizeof(int), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) return;
  const Hold unmap([&] { ::munmap(page, sizeof(int)); });
  int& descriptor = *static_cast<int*>(page) = -1;

  const auto child = static_cast<pid_t>(::syscall(SYS_clone, CLONE_FILES | SIGCHLD, 0, 0, 0, 0));
  if (child < 0) return;
  if (child == 0) {
    sock_filter allow{.code = BPF_RET | BPF_K, .k = SECCOMP_RET_ALLOW};
    const sock_fprog filter{1, &allow};
    ::syscall(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    descriptor = static_cast<int>(
        ::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &filter));
    ::syscall(SYS_exit, 0);
  }
  const Hold reap([&] { ::waitpid(child, nullptr, 0); });
  siginfo_t ending{};
  if (TEMP_FAILURE_RETRY(::waitid(P_PID, child, &ending, WEXITED | WNOWAIT)) != 0) return;
  Doorbell doorbell{Fd(descriptor)};
  features.listener_tells_of_death = doorbell.listen().kind == Doorbell::Heard::Kind::death;
  features.listener_wakes_quickly = doorbell.wake_on(Doorbell::Cpu::same);
}

}  // namespace

const HostFeatures& HostFeatures::get() {
  static const HostFeatures features = [] {
    HostFeatures found{
        .tracks_writes = Pagemap::can_scan(),
        .traps_cpuid = ::syscall(SYS_arch_prctl, ARCH_SET_CPUID,
                                 ::syscall(SYS_arch_prctl, ARCH_GET_CPUID, 0)) == 0 ||
                       errno != ENODEV};
    try_listener(found);
    return found;
  }();
  return features;
}

}  // namespace perdure::guest
