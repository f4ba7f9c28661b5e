#include "base/threads.h"

#include <sys/mman.h>

#include <cstddef>
#include <initializer_list>

namespace perdure {
namespace {

/// It takes memory only once it is used.
class SignalStack {
 public:
  SignalStack() {
    stack_t present{};
    // A sanitizer brings its own.
    if (::sigaltstack(nullptr, &present) != 0 || present.ss_flags != SS_DISABLE) return;
    start_ = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    const stack_t stack{.ss_sp = start_, .ss_size = bytes};
    if (start_ != MAP_FAILED) ::sigaltstack(&stack, nullptr);
  }
  SignalStack(const SignalStack&) = delete;
  SignalStack& operator=(const SignalStack&) = delete;
  ~SignalStack() {
    const stack_t none{.ss_flags = SS_DISABLE};
    if (start_ != MAP_FAILED && ::sigaltstack(&none, nullptr) == 0) ::munmap(start_, bytes);
  }

 private:
  static constexpr std::size_t bytes = 256 << 10;

  void* start_ = MAP_FAILED;
};

}  // namespace

void block_signals() {
  sigset_t signals;
  ::sigfillset(&signals);
  for (const int own : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGABRT, stack_signal}) {
    ::sigdelset(&signals, own);
  }
  ::pthread_sigmask(SIG_SETMASK, &signals, nullptr);
}

void add_signal_stack() { thread_local const SignalStack stack; }

}  // namespace perdure
