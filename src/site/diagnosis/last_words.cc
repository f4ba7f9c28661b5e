#include "site/diagnosis/last_words.h"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <tuple>

#include "base/threads.h"
#include "site/diagnosis/raw_log.h"
#include "site/diagnosis/stack.h"

namespace perdure::site {
namespace {

/// The log's disk may hang, and a crash may have left the allocator locked.
constexpr unsigned last_words_s_max = 10;

/// A child that has forked must not write to it.
std::atomic<pid_t> record_owner = 0;
std::atomic<int> record_descriptor = -1;
std::atomic<long> record_offset = 0;
/// The first thread to get a fatal signal.
std::atomic<pid_t> speaker = 0;

bool is_crash(int signal) {
  return signal == SIGSEGV || signal == SIGBUS || signal == SIGILL || signal == SIGFPE ||
         signal == SIGABRT || signal == SIGTRAP || signal == SIGSYS;
}

bool ends_by_default(int signal) {
  return signal != SIGCHLD && signal != SIGCONT && signal != SIGURG && signal != SIGWINCH &&
         signal != SIGTSTP && signal != SIGTTIN && signal != SIGTTOU;
}

void set_default(int signal) {
  std::ignore = std::signal(signal, SIG_DFL);
  sigset_t only;
  ::sigemptyset(&only);
  ::sigaddset(&only, signal);
  ::pthread_sigmask(SIG_UNBLOCK, &only, nullptr);
}

bool is_out_of_descriptors() {
  const int spare = ::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0);
  return spare < 0 ? errno == EMFILE : (::close(spare), false);
}

void log_signal(int signal, const siginfo_t& info) {
  const char* meaning = ::sigdescr_np(signal);
  const bool is_sent = info.si_code <= 0 && info.si_pid != ::getpid();
  log_line("{} critical: this part {} signal {} ({})", LogTime().text(),
           is_crash(signal) && !is_sent ? "has crashed, with" : "is ended by", signal,
           meaning == nullptr ? "a real-time signal" : meaning);
  if (is_sent) {
    log_line("  Process {} of user {} sent it.", info.si_pid, info.si_uid);
  } else if (info.si_code > 0 && is_crash(signal)) {
    log_line("  The address is {}.", info.si_addr);
  }
  if (is_out_of_descriptors()) write_to_log("  It has used up its limit on open files.");
}

void on_fatal_signal(int signal, siginfo_t* info, void* /*context*/) {
  pid_t first = 0;
  if (speaker.compare_exchange_strong(first, ::gettid())) {
    set_default(SIGALRM);
    ::alarm(last_words_s_max);
    log_signal(signal, *info);
    record_ending(signal == SIGTERM || signal == SIGINT ? Ending::stopped : Ending::failed);
    if (is_crash(signal) || signal == SIGQUIT) {
      const Stack stack = Stack::interrupted();
      stack.log_addresses();
      stack.log_calls();
    }
  } else if (first != ::gettid()) {
    for (;;) ::pause();
  }
  set_default(signal);
  std::ignore = std::raise(signal);
  // The first process of a PID namespace is immune to its own signals.
  ::_exit(128 + signal);
}

void on_exit_with(int status, void* /*context*/) {
  // Whoever failed has said why, and that is to be the last line.
  if (status == 0) log_line("{} info: this part has stopped, as it was told to", LogTime().text());
  record_ending(status == 0 ? Ending::stopped : Ending::failed);
}

}  // namespace

void log_how_it_ends() {
  add_signal_stack();
  struct sigaction action{};
  action.sa_sigaction = on_fatal_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  // Among them SIGPIPE and SIGXFSZ, which a write to the log may raise.
  ::sigfillset(&action.sa_mask);
  for (int signal = 1; signal < NSIG; ++signal) {
    struct sigaction present{};
    if (ends_by_default(signal) && ::sigaction(signal, nullptr, &present) == 0 &&
        present.sa_handler == SIG_DFL) {
      ::sigaction(signal, &action, nullptr);
    }
  }
  ::on_exit(on_exit_with, nullptr);
}

void keep_ending_in(int descriptor, long offset) {
  record_offset = offset;
  const int earlier = record_descriptor.exchange(descriptor);
  if (earlier >= 0) ::close(earlier);
  record_owner = ::getpid();
}

void record_ending(Ending ending) {
  if (record_owner != ::getpid()) return;
  std::ignore = ::pwrite(record_descriptor, &ending, sizeof ending, record_offset);
}

}  // namespace perdure::site
