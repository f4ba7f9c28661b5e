#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

#include "base/time.h"
#include "site/site.h"

namespace perdure::site {

/// What a member of etcd has used before it has first answered. etcd trusts the lengths and links
/// in its database, so one flipped bit can send it round a loop that neither ends nor crashes.
struct Opening {
  /// Empty if any of that cannot be read.
  [[nodiscard]] static std::optional<Opening> of(const Part& member, pid_t etcd, Duration age);

  /// No sound data of its size takes so much. A wait for a disk or a core counts for nothing.
  [[nodiscard]] bool is_runaway() const;

  /// Of its database, snapshots and log.
  std::uint64_t data_bytes = 0;
  /// Without the files that it maps.
  std::uint64_t memory_bytes = 0;
  Duration cpu_time{};
  Duration age{};
};

}  // namespace perdure::site
