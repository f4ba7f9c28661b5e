#include "site/diagnosis/thread_dump.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <optional>
#include <sstream>
#include <thread>
#include <vector>

#include "base/file.h"
#include "base/threads.h"
#include "base/time.h"
#include "site/diagnosis/raw_log.h"
#include "site/diagnosis/stack.h"

namespace perdure::site {
namespace {

constexpr Duration answer_patience = 2s;

/// Those that wait for another thread, the network or the time.
constexpr std::array<long, 14> plain_waits{
    SYS_futex,           SYS_poll,     SYS_ppoll,           SYS_epoll_wait, SYS_epoll_pwait,
    SYS_epoll_pwait2,    SYS_pselect6, SYS_clock_nanosleep, SYS_pause,      SYS_rt_sigtimedwait,
    SYS_restart_syscall, SYS_recvfrom, SYS_recvmsg,         SYS_sendmsg};

struct Thread {
  pid_t id = 0;

  [[nodiscard]] Result<std::string> read(const char* file) const {
    return read_file(fmt::format("/proc/self/task/{}/{}", id, file));
  }

  [[nodiscard]] std::string name() const {
    const std::string name = read("comm").value_or("");
    return name.substr(0, name.find('\n'));
  }

  /// As `ps` has it.
  [[nodiscard]] char state() const {
    const Result<std::string> status = read("stat");
    if (!status) return status.error().code == ENOENT || status.error().code == ESRCH ? 'Z' : '?';
    const std::size_t name_end = status->rfind(") ");
    return name_end == std::string::npos ? '?' : (*status)[name_end + 2];
  }

  /// A disk behind FUSE or a network makes it sleep like any other wait, so its call decides.
  [[nodiscard]] bool is_held() const {
    const char letter = state();
    if (letter != 'S') return letter != 'R' && letter != 'Z';
    if (is_kernels()) return false;
    const std::string call = read("syscall").value_or("");
    long number = -1;
    long descriptor = -1;
    std::istringstream(call) >> number >> std::hex >> descriptor;
    if (call.starts_with("running") || std::ranges::count(plain_waits, number) > 0) return false;
    if (number != SYS_read && number != SYS_write) return true;
    std::error_code error;
    const Path file = read_symlink(Path(fmt::format("/proc/self/fd/{}", descriptor)), error);
    return error || file.is_absolute();
  }

  /// As the allocator's own thread does.
  [[nodiscard]] bool blocks_stack_signal() const {
    constexpr std::string_view label = "SigBlk:";
    const std::string status = read("status").value_or("");
    std::uint64_t blocked = 0;
    if (const std::size_t at = status.find(label); at != std::string::npos) {
      std::istringstream(status.substr(at + label.size())) >> std::hex >> blocked;
    }
    return (blocked >> (stack_signal - 1) & 1) != 0;
  }

  /// A worker of io_uring, which has no stack in this program.
  [[nodiscard]] bool is_kernels() const { return name().starts_with("iou-"); }
};

std::optional<std::vector<Thread>> other_threads() {
  std::vector<Thread> threads;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/task", error), end;
       !error && entry != end; entry.increment(error)) {
    const pid_t id = std::stoi(entry->path().filename());
    if (id != ::gettid()) threads.push_back({id});
  }
  return error ? std::nullopt : std::optional(threads);
}

/// The thread that is to write `answer`. It sets this to `answering` first, and to 0 afterwards.
std::atomic<pid_t> asked = 0;
constexpr pid_t answering = -1;
Stack answer;

void give_stack(int /*signal*/) {
  pid_t self = ::gettid();
  if (!asked.compare_exchange_strong(self, answering)) return;
  const int saved = errno;
  answer = Stack::interrupted();
  errno = saved;
  asked = 0;
}

std::optional<Stack> ask_for_stack(pid_t thread) {
  pid_t expected = 0;
  if (!asked.compare_exchange_strong(expected, thread)) return std::nullopt;
  if (::tgkill(::getpid(), thread, stack_signal) == 0) {
    for (Duration waited{}; asked != 0 && waited < answer_patience; waited += 1ms) {
      std::this_thread::sleep_for(1ms);
    }
  }
  const bool is_withdrawn = asked.compare_exchange_strong(thread, 0);
  return is_withdrawn || asked != 0 ? std::nullopt : std::optional(answer);
}

}  // namespace

bool is_held_from_outside() {
  const auto threads = other_threads();
  return !threads || std::ranges::any_of(*threads, &Thread::is_held);
}

void log_all_stacks() {
  const auto threads = other_threads();
  if (!threads) return write_to_log("  its threads cannot be listed; it may be out of descriptors");
  // So that no handler is the first to use the unwinder.
  std::ignore = Stack::interrupted();
  struct sigaction action{};
  action.sa_handler = give_stack;
  action.sa_flags = SA_RESTART;
  ::sigaction(stack_signal, &action, nullptr);

  std::map<Stack, std::vector<std::string>> alike;
  for (const Thread& thread : *threads) {
    const std::string title = fmt::format("{} ({})", thread.id, thread.name());
    if (thread.is_held()) {
      const std::string call = thread.read("syscall").value_or("?");
      log_line("  thread {} is held in state {}, in system call {}, at {}", title, thread.state(),
               call.substr(0, call.find_first_of(" \n")), thread.read("wchan").value_or("?"));
    } else if (thread.is_kernels() || thread.blocks_stack_signal()) {
      log_line("  thread {} takes no signals", title);
    } else if (const std::optional<Stack> stack = ask_for_stack(thread.id)) {
      alike[*stack].push_back(title);
    } else {
      log_line("  thread {} does not answer", title);
    }
  }
  for (const auto& [stack, titles] : alike) {
    log_line("  thread {}:", fmt::join(titles, ", "));
    stack.log_calls();
  }
}

}  // namespace perdure::site
