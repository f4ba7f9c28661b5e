#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>

#include "io/timer.h"
#include "kernel/kernel.h"

namespace perdure::process {

/// A wait that begins again whenever a count of unread bytes shows progress. Bytes may come and go
/// for ever, so that takes a new high, or a new low since the latest high.
class DrainWait {
 public:
  DrainWait(io::Loop& loop, Task on_due) : timer_(loop, std::move(on_due)) {}

  /// The first call begins it.
  void note(std::uint64_t bytes, Duration patience) {
    if (bytes <= high_ && bytes >= low_) return;
    high_ = std::max(high_.value_or(0), bytes);
    low_ = bytes;
    timer_.set_after(patience);
  }
  [[nodiscard]] bool is_over() const { return !timer_.is_set(); }
  void reset() {
    high_.reset();
    timer_.cancel();
  }

 private:
  std::optional<std::uint64_t> high_;
  std::uint64_t low_ = 0;
  io::Timer timer_;
};

/// Bounds an upgrade's wait for what the old program's threads and children pass to each other.
class ReaderWait {
 public:
  /// `on_due` is called when `is_over` may be about to become true.
  ReaderWait(io::Loop& loop, const std::function<void()>& on_due)
      : owed_(loop, on_due), work_(loop, on_due), input_(loop, on_due) {}

  /// Call it wherever the program is. A wait that has lost its cause begins afresh at the next.
  void follow(const kernel::Stance& stance) {
    if (!awaits_others(stance)) work_.reset();
    if (stance.pipes.owed_bytes == 0) owed_.reset();
    if (stance.pipes.input_bytes == 0) input_.reset();
  }

  /// Call it at a point, after `follow`.
  bool is_over(const kernel::Stance& stance) {
    const kernel::PipeBacklog& now = stance.pipes;
    if (awaits_others(stance))
      work_.note(now.owed_bytes + now.other_bytes, stance.has_busy_heir ? stall_max : work_max);
    if (now.owed_bytes > 0) owed_.note(now.owed_bytes, stall_max);
    if (now.input_bytes > 0) input_.note(now.input_bytes, now.is_input_owed ? stall_max : work_max);
    return owed_.is_over() && work_.is_over() && input_.is_over();
  }

  void reset() { follow({}); }

 private:
  /// A child that has read everything may be busy with something else, and for good.
  static constexpr Duration work_max = 3s;
  static constexpr Duration stall_max = 20s;

  [[nodiscard]] static bool awaits_others(const kernel::Stance& stance) {
    return stance.has_busy_heir || stance.pipes.has_busy_reader;
  }

  DrainWait owed_;
  DrainWait work_;
  DrainWait input_;
};

}  // namespace perdure::process
