// A job that its taker holds at an upgrade point goes back to its queue. That is safe only if no
// other thread has changed anything since the take, as nobody can see whether it was passed the
// job. Beside a busy thread that would hardly ever be so. While an upgrade is wanted, there is
// therefore an *upgrade barrier* from the take to the point, in which the other threads' changes
// wait.
#pragma once

#include <cstdint>
#include <optional>

#include "kernel/time/deadline.h"

namespace perdure::kernel {

class HeldMessages;
class SavedKernel;
class Syscall;

/// It only helps a point to count. A change that it misses bars the point like any other.
class UpgradeBarrier {
 public:
  /// A thread has come to an upgrade point. It costs a log entry if that holds a job.
  void on_point(const Syscall& call);
  /// Call before each attempt at a system call. True if that must not begin yet.
  [[nodiscard]] bool holds_back(const Syscall& call);

  [[nodiscard]] bool is_wanted() const { return taker_ != 0; }
  [[nodiscard]] std::optional<Deadline> end() const { return end_; }

  void save(SavedKernel& saved) const;
  void restore(const SavedKernel& saved);

 private:
  /// The values are saved.
  enum class Stage : std::uint8_t { old_job = 0, next_job = 1, at_point = 2 };

  [[nodiscard]] bool is_on(const HeldMessages& held) const;

  int taker_ = 0;
  Stage stage_ = Stage::old_job;
  /// Set once a thread has had to wait.
  std::optional<Deadline> end_;
};

}  // namespace perdure::kernel
