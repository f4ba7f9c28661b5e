#include "guest/host/spawn.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/close_range.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <mutex>
#include <vector>

#include "base/fd.h"
#include "base/invariant.h"
#include "base/lifetime.h"

// The sanitizers take every call of `clone` for a fork.
extern "C" int __clone(int (*)(void*), void* stack, int flags, void*, ...);  // NOLINT(*-reserved-*)

namespace perdure::guest {
namespace {

/// Any further spawn at the same time copies the whole table.
constexpr std::size_t berth_count = 3;

/// Low numbers, to which one spawn moves its descriptors.
struct Berth {
  std::mutex mutex;
  std::array<Fd, spawned_descriptors_max> places;
};

struct Berths {
  Berths() {
    for (Berth& berth : all) {
      for (Fd& place : berth.places)
        place = Fd(::fcntl(filler.get(), F_DUPFD_CLOEXEC, spawned_descriptors_max));
    }
  }

  /// Keeps the places that are not in use.
  Fd filler{::open("/", O_PATH | O_CLOEXEC)};
  std::array<Berth, berth_count> all;
};

Berths& berths() {
  static auto& kept = *new Berths;
  return kept;
}

/// Replaces each of `sources` with a low copy that lasts as long as the Hold, if a berth is free.
Hold move_low(std::span<int> sources) {
  for (Berth& berth : berths().all) {
    if (!berth.places.back() || !berth.mutex.try_lock()) continue;
    for (std::size_t i = 0; i < sources.size(); ++i) {
      if (::dup3(sources[i], berth.places[i].get(), O_CLOEXEC) >= 0)
        sources[i] = berth.places[i].get();
    }
    return Hold([&berth] {
      for (const Fd& place : berth.places) ::dup3(berths().filler.get(), place.get(), O_CLOEXEC);
      berth.mutex.unlock();
    });
  }
  return {};
}

struct Plan {
  const int* sources;
  long count;
  long highest;
  const char* path;
  const char* const* arguments;
  const char* user_map;
  std::size_t user_map_bytes;
  int error = 0;
};

/// It shares the parent's memory, and at first its descriptors, so it only makes system calls.
[[gnu::no_sanitize("address", "thread", "undefined")]] int run_child(void* argument) {
  Plan& plan = *static_cast<Plan*>(argument);
  // Linux copies only the descriptors below the range.
  bool is_ready = ::syscall(SYS_close_range, plan.highest + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0;
  for (long target = 0; is_ready && target < plan.count; ++target)
    is_ready = ::syscall(SYS_dup2, plan.sources[target], target) >= 0;
  if (is_ready && plan.user_map_bytes > 0 && ::syscall(SYS_unshare, CLONE_NEWUSER) == 0) {
    const long map = ::syscall(SYS_open, "/proc/self/uid_map", O_WRONLY | O_CLOEXEC);
    ::syscall(SYS_write, map, plan.user_map, plan.user_map_bytes);
  }
  // A session would be a scheduler group, in which one program weighs as much as the whole node.
  if (is_ready && ::syscall(SYS_close_range, plan.count, ~0U, 0) == 0 &&
      ::syscall(SYS_setpgid, 0, 0) == 0) {
    ::syscall(SYS_execve, plan.path, plan.arguments, plan.arguments + 1);
  }
  plan.error = errno;
  return 1;
}

}  // namespace

void prepare_spawning() { berths(); }

Result<pid_t> spawn_with(std::span<const int> sources, const char* name,
                         std::string_view user_map) {
  INVARIANT(!sources.empty() && sources.size() <= spawned_descriptors_max);
  const auto failure = [] { return fail_errno("cannot start a host process"); };
  const int count = static_cast<int>(sources.size());
  std::vector<int> places(sources.begin(), sources.end());
  const Hold berth = move_low(places);
  std::vector<Fd> raised;
  for (int& place : places) {
    // One that is too low might be overwritten before its turn.
    if (place < count) place = raised.emplace_back(::fcntl(place, F_DUPFD_CLOEXEC, count)).get();
    if (place < 0) return failure();
  }

  const std::string path = fmt::format("/proc/self/fd/{}", count - 1);
  const std::array<const char*, 2> arguments{name, nullptr};
  Plan plan{places.data(),    count,           std::ranges::max(places), path.c_str(),
            arguments.data(), user_map.data(), user_map.size()};
  alignas(16) std::array<char, 32 << 10> stack;
  sigset_t all_signals;
  sigset_t usual;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &usual);
  const pid_t pid = __clone(run_child, stack.data() + stack.size(),
                            CLONE_VM | CLONE_VFORK | CLONE_FILES | SIGCHLD, &plan);
  if (pid < 0) plan.error = errno;
  ::pthread_sigmask(SIG_SETMASK, &usual, nullptr);
  if (plan.error == 0) return pid;
  if (pid > 0) TEMP_FAILURE_RETRY(::waitpid(pid, nullptr, 0));
  errno = plan.error;
  return failure();
}

}  // namespace perdure::guest
