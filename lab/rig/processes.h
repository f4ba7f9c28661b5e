#pragma once

#include <sys/types.h>

#include <span>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "lab/rig/rig.h"

namespace perdure::lab {

/// Who is whose child on this host, as /proc gave it at construction.
class ProcessTree {
 public:
  ProcessTree();

  /// Parents come before their children. The roots themselves are left out.
  [[nodiscard]] std::vector<pid_t> descendants(std::span<const pid_t> roots) const;
  [[nodiscard]] FamilyUsage usage(pid_t head, const std::unordered_set<pid_t>& left_out) const;

 private:
  std::unordered_multimap<pid_t, pid_t> children_;
};

struct ProcessStatus {
  std::string name;
  pid_t parent = 0;
  bool is_kernels = false;
};

std::vector<pid_t> all_processes();
// These are empty if it has ended.
ProcessStatus status_of(pid_t pid);
std::vector<std::string> command_line_of(pid_t pid);
ProcessNames names_of(pid_t pid);

/// Of this process, and of the children that it has waited for.
Duration own_cpu();

/// The first four add up to the cores' whole time.
struct CoreTimes {
  Duration busy{};
  Duration stolen{};
  Duration idle_on_disk{};
  Duration idle{};
  /// A share of `busy`, which includes the next.
  Duration in_kernel{};
  Duration in_interrupts{};
};

/// Of the cores that this process may run on.
CoreTimes core_times();

/// Stops every thread below `roots`, those born meanwhile too. Returns when the first one stopped.
/// They are listed before `await_turn`, since that takes a while on a busy host.
Result<Instant> stop_descendants(std::span<const pid_t> roots, const AwaitTurn& await_turn);
/// Children go first, so that no parent finds one of its own stopped. Returns when the last went.
Instant continue_descendants(std::span<const pid_t> roots);

}  // namespace perdure::lab
