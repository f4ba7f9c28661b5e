#pragma once

#include <sched.h>
#include <sys/types.h>

#include <cstdint>
#include <mutex>
#include <optional>
#include <set>
#include <thread>

namespace perdure::guest {

/// Keeps a node's programs to as few cores as its cgroup's CPU quota pays for, while that quota is
/// being used up. On all the host's cores they would spend each period's time in its first
/// milliseconds, and the node would be throttled with them, whatever its priority.
///
/// The limit widens again whenever the quota is not used up, since others may have filled those
/// cores. Any thread may call it.
class CoreLimit {
 public:
  /// On how many of `all` cores programs may run next, after a second on `cores`.
  [[nodiscard]] static int next(int cores, int all, double quota_cores, bool was_throttled);

  /// A host process counts from its start until it is killed.
  void add(pid_t process);
  void remove(pid_t process);

 private:
  /// A cgroup's running totals.
  struct Periods {
    std::uint64_t all = 0;
    std::uint64_t throttled = 0;
  };

  void watch(const std::stop_token& stop);
  void look();

  /// For the next two.
  std::mutex mutex_;
  std::set<pid_t> processes_;
  /// Empty while they may use all the node's.
  std::optional<cpu_set_t> cores_;
  std::optional<Periods> last_periods_;
  std::jthread watcher_{[this](const std::stop_token& stop) { watch(stop); }};
};

}  // namespace perdure::guest
