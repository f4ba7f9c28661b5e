// The stub's first moments: it shuts itself in, and stops for the node to load a program.

#include <fcntl.h>
#include <linux/capability.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <cerrno>

#include "stub/clock_cache.h"
#include "stub/commands.h"
#include "stub/filter.h"
#include "stub/shortcut.h"
#include "stub/starts.h"
#include "stub/trap.h"

asm(".text\n"
    ".globl _start\n"
    "_start: call perdure_stub_main\n"
    "perdure_stub_return: mov $15, %eax\n"  // rt_sigreturn
    "syscall");

extern "C" [[gnu::visibility("hidden")]] void perdure_stub_return();

namespace perdure::stub {
namespace {

// From Linux headers newer than Debian 12's, or that clash with glibc's.
constexpr std::uint64_t uffd_feature_wp_async = 1 << 15;
constexpr std::uint64_t sa_restorer = 0x04000000;
struct SignalAction {
  void (*handler)(int, siginfo_t*, void*);
  std::uint64_t flags;
  void (*restorer)();
  std::uint64_t mask;
};

void share_memory() {
  const long result = system_call(SYS_mmap, shared_address, sizeof(Shared), PROT_READ | PROT_WRITE,
                                  MAP_SHARED | MAP_FIXED_NOREPLACE, shared_fd);
  if (result < 0) exit_with(1);
  require(Step::share_memory, system_call(SYS_close_range, shared_fd, ~0U));
}

/// Has Linux send SIGKILL when the node's end of the lifeline closes. PR_SET_PDEATHSIG would send
/// it when the thread that spawned the stub ends.
void tie_to_node() {
  require(Step::tie_to_node,
          system_call(SYS_fcntl, lifeline_fd, F_SETOWN, system_call(SYS_getpid)));
  require(Step::tie_to_node, system_call(SYS_fcntl, lifeline_fd, F_SETSIG, SIGKILL));
  require(Step::tie_to_node, system_call(SYS_fcntl, lifeline_fd, F_SETFL, O_ASYNC | O_NONBLOCK));
  // No signal comes for an end that has closed already.
  char byte = 0;
  if (system_call(SYS_read, lifeline_fd, address_of(&byte), 1) != -EAGAIN) exit_with(1);
}

/// Linux ignores a limit of 0 if `core_pattern` names a program, and takes 1 to mean that that gets
/// nothing. For one that names a socket, or a hard limit of 0, see `choose_user_map`.
void forbid_core_dumps() {
  const long filter = system_call(SYS_open, address_of("/proc/self/coredump_filter"), O_WRONLY);
  if (filter >= 0) {
    system_call(SYS_write, filter, address_of("0"), 1);
    system_call(SYS_close, filter);
  }
  const rlimit one_byte{1, 1};
  const rlimit none{0, 0};
  if (system_call(SYS_setrlimit, RLIMIT_CORE, address_of(&one_byte)) == 0) return;
  require(Step::drop_rights, system_call(SYS_setrlimit, RLIMIT_CORE, address_of(&none)));
}

void drop_rights() {
  forbid_core_dumps();
  const Mailbox& mailbox = shared().mailbox;
  if (mailbox.change_user != 0) {
    require(Step::drop_rights, system_call(SYS_setgroups, 0));
    require(Step::drop_rights, system_call(SYS_setgid, mailbox.gid));
    require(Step::drop_rights, system_call(SYS_setuid, mailbox.uid));
    // Under fs.suid_dumpable it would still be dumped. Only a node that is root can read it now.
    require(Step::drop_rights, system_call(SYS_prctl, PR_SET_DUMPABLE, 0));
  } else if (system_call(SYS_geteuid) == 0) {
    // It is root of a user namespace that its node owns, so that can still read it.
    const __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3, .pid = 0};
    const __user_cap_data_struct none[_LINUX_CAPABILITY_U32S_3]{};
    require(Step::drop_rights, system_call(SYS_capset, address_of(&header), address_of(&none)));
    require(Step::drop_rights, system_call(SYS_prctl, PR_SET_DUMPABLE, 0));
  }
  require(Step::drop_rights, system_call(SYS_chdir, address_of("/")));
  require(Step::drop_rights, system_call(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1));
}

/// Linux resolves these write faults by itself, so nobody ever reads the descriptor. It is the
/// lowest free one, which is `tracker_fd`.
void track_writes() {
  require(Step::track_writes, system_call(SYS_userfaultfd, O_NONBLOCK | UFFD_USER_MODE_ONLY));
  uffdio_api api{.api = UFFD_API, .features = uffd_feature_wp_async};
  if (system_call(SYS_ioctl, tracker_fd, UFFDIO_API, address_of(&api)) == 0) return;
  // Before Linux 6.7. The node then protects no page.
  api = {.api = UFFD_API};
  require(Step::track_writes, system_call(SYS_ioctl, tracker_fd, UFFDIO_API, address_of(&api)));
}

constexpr std::uint64_t bit_of(int signal) { return 1ULL << (signal - 1); }

constexpr std::uint64_t faults = bit_of(SIGSEGV) | bit_of(SIGBUS);
/// Every other signal stays blocked for good.
constexpr std::uint64_t caught = faults | bit_of(SIGSYS) | bit_of(SIGFPE) | bit_of(SIGILL) |
                                 bit_of(SIGTRAP) | bit_of(interrupt_signal);

void set_handlers() {
  for (int number = 1; number <= SIGSYS; ++number) {
    if ((caught & bit_of(number)) == 0) continue;
    const bool copies = number == SIGSYS || number == SIGSEGV;
    const SignalAction action{on_signal,
                              SA_SIGINFO | SA_ONSTACK | SA_RESTART | SA_NODEFER | sa_restorer,
                              perdure_stub_return, copies ? ~faults : ~0ULL};
    require(Step::catch_signals,
            system_call(SYS_rt_sigaction, number, address_of(&action), 0, sizeof caught));
  }
}

/// A program that is woken on the node's CPU must not push the node aside, which would then have to
/// wait for as long as it computes. One that the host has given a lower class than this keeps it.
void defer_to_node() {
  const sched_param no_priority{};
  if (system_call(SYS_sched_getscheduler) == SCHED_IDLE) return;
  system_call(SYS_sched_setscheduler, 0, SCHED_BATCH, address_of(&no_priority));
}

void filter_calls() {
  static constexpr Filter filter;
  const sock_fprog program = filter.program();
  const long listener = system_call(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                                    SECCOMP_FILTER_FLAG_NEW_LISTENER, address_of(&program));
  require(listener == -EBUSY ? Step::listen : Step::filter_calls, listener);
  shared().mailbox.holds_listener = 1;
  require(Step::talk_to_node, system_call(SYS_sendto, channel_fd, address_of(""), 1, MSG_NOSIGNAL));
}

}  // namespace

/// Where each thread makes its first stop, from which it never comes back here.
extern "C" [[noreturn]] void perdure_stub_thread() {
  const stack_t stack{.ss_sp = shared().stack, .ss_size = sizeof(Shared::stack)};
  require(Step::catch_signals, system_call(SYS_sigaltstack, address_of(&stack)));
  const std::uint64_t blocked = ~caught;
  require(Step::catch_signals,
          system_call(SYS_rt_sigprocmask, SIG_SETMASK, address_of(&blocked), 0, sizeof blocked));
  system_call(SYS_getpid);
  exit_with(1);
}

extern "C" [[noreturn]] void perdure_stub_main() {
  system_call(SYS_prctl, PR_SET_NAME, address_of("perdure-guest"));
  share_memory();
  place_vdso();
  tie_to_node();
  defer_to_node();
  drop_rights();
  track_writes();
  set_handlers();
  make_start_timer();
  make_clock_timer();
  trap_instructions(traps_cpuid | traps_rdtsc);
  filter_calls();
  // The node then unmaps this stack and the host's vDSO.
  perdure_stub_thread();
}

}  // namespace perdure::stub
