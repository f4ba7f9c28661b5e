#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "io/timer.h"
#include "kernel/kernel.h"

namespace perdure::process {

/// Bounds an upgrade's wait for what the old program's threads and children pass to each other.
class ReaderWait {
 public:
  /// `on_due` is called when `is_over` is about to become true.
  ReaderWait(io::Loop& loop, const std::function<void()>& on_due)
      : others_timer_(loop, on_due), input_timer_(loop, on_due) {}

  /// Call it wherever the program is. A wait that has lost its cause begins afresh at the next.
  void follow(const kernel::Stance& stance) {
    if (!awaits_others(stance)) reset_others();
    if (!stance.pipes.input_reads) reset_input();
  }

  /// Call it at a point, after `follow`. It begins a wait, and does so again if it finds progress.
  bool is_over(const kernel::Stance& stance) {
    const kernel::PipeBacklog& now = stance.pipes;
    // Bytes that are not owed may come and go for ever, so only a new low counts.
    if (awaits_others(stance) &&
        (now.owed_bytes != owed_bytes_ || now.other_bytes < other_bytes_)) {
      owed_bytes_ = now.owed_bytes;
      other_bytes_ = now.other_bytes;
      others_timer_.set_after(now.owed_bytes > 0 || stance.has_busy_heir ? stall_max : work_max);
    }
    if (std::exchange(input_reads_, now.input_reads) != now.input_reads) {
      input_timer_.set_after(now.is_input_owed ? stall_max : work_max);
    }
    return !others_timer_.is_set() && !input_timer_.is_set();
  }

  void reset() { follow({}); }

 private:
  /// A child that has read everything may be busy with something else, and for good.
  static constexpr Duration work_max = 3s;
  static constexpr Duration stall_max = 20s;

  [[nodiscard]] static bool awaits_others(const kernel::Stance& stance) {
    return stance.has_busy_heir || stance.pipes.has_busy_reader;
  }
  void reset_others() {
    owed_bytes_.reset();
    others_timer_.cancel();
  }
  void reset_input() {
    input_reads_.reset();
    input_timer_.cancel();
  }

  /// As each was when its timer was set.
  std::optional<std::uint64_t> owed_bytes_;
  std::uint64_t other_bytes_ = 0;
  std::optional<std::uint64_t> input_reads_;
  io::Timer others_timer_;
  io::Timer input_timer_;
};

}  // namespace perdure::process
