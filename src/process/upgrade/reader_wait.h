#pragma once

#include <cstdint>
#include <optional>

#include "io/timer.h"

namespace perdure::process {

/// Bounds an upgrade's wait for the children that read the old program's output.
class ReaderWait {
 public:
  /// `on_due` is called when `is_over` is about to become true.
  ReaderWait(io::Loop& loop, Task on_due) : timer_(loop, std::move(on_due)) {}

  /// The first call begins the wait, and so does any that finds the pipes' contents changed.
  bool is_over(std::uint64_t unread_bytes) {
    if (std::exchange(unread_bytes_, unread_bytes) != unread_bytes) {
      timer_.set_after(unread_bytes > 0 ? stall_max : work_max);
    }
    return !timer_.is_set();
  }
  void reset() {
    unread_bytes_.reset();
    timer_.cancel();
  }

 private:
  /// A child that has read everything may be busy with something else, and for good.
  static constexpr Duration work_max = 3s;
  static constexpr Duration stall_max = 20s;

  std::optional<std::uint64_t> unread_bytes_;
  io::Timer timer_;
};

}  // namespace perdure::process
