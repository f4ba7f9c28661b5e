#pragma once

#include <sys/types.h>

#include <vector>

#include "base/fd.h"
#include "base/lock_ranges.h"

namespace perdure::servers::storage {

/// The host's programs that were blocked on a file lock when this was made, as /proc/locks has it.
class HostWaiters {
 public:
  HostWaiters();

  /// Whether this lock is in the way of any.
  [[nodiscard]] bool wait_for(const Fd& file, bool whole_file, const LockRange& held) const;

 private:
  struct Waiter {
    dev_t device = 0;
    ino_t inode = 0;
    bool whole_file = false;
    LockRange range;
  };

  std::vector<Waiter> waiters_;
};

}  // namespace perdure::servers::storage
