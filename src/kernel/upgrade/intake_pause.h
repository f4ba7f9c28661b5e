// A point does not count while another thread holds a job, and in a busy pool one always does.
// While an upgrade is wanted, takers therefore wait at their points until the jobs in hand are
// done.
#pragma once

#include <optional>

#include "base/time.h"

namespace perdure::kernel {

class SavedKernel;
class Syscall;

/// A job may never end, or may need a thread that waits. So a pause has a limit, and is followed by
/// a longer time without one.
class IntakePause {
 public:
  /// Call at each attempt at an upgrade point. True if the thread must wait for its deadline.
  [[nodiscard]] bool holds_back(const Syscall& call);

  void save(SavedKernel& saved) const;
  void restore(const SavedKernel& saved);

 private:
  /// In running time.
  std::optional<Duration> began_at_;
};

}  // namespace perdure::kernel
