#pragma once

#include <sys/types.h>

#include <optional>

#include "base/result.h"
#include "base/time.h"

namespace perdure::guest {

/// Tells a stub's thread that will never answer from one that a busy host has not yet run.
///
/// The node waits for a stub's commands on its loop, so every other process waits too. An honest
/// stub is then always ready to run, and needs little CPU time. One that is asleep, frozen or
/// computing is given up on long before the node's peers would take its silence for a crash.
class StallWatch {
 public:
  static constexpr Duration look_interval = 10ms;

  StallWatch(pid_t pid, pid_t thread) : pid_(pid), thread_(thread) {}

  /// Call after each `look_interval` with no answer. An error says why to wait no longer.
  [[nodiscard]] Result<> look();

 private:
  pid_t pid_;
  pid_t thread_;
  int idle_looks_ = 0;
  std::optional<Duration> last_cpu_time_;
  /// The CPU time that is held against the stub.
  Duration computed_ = 0s;
};

/// What a child has used so far, or zero if it has gone.
[[nodiscard]] Duration cpu_time_of(pid_t pid);

}  // namespace perdure::guest
