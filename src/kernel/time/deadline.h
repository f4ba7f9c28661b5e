#pragma once

#include <cstdint>

#include "outside/outside.h"

namespace perdure::kernel {

/// Which of outside::Clocks keeps a deadline. The values are saved.
enum class TimeBase : std::uint8_t { running = 0, boot = 1, wall = 2 };

[[nodiscard]] inline Duration reading_on(TimeBase base, const outside::Clocks& clocks) {
  if (base == TimeBase::running) return clocks.running;
  return base == TimeBase::boot ? clocks.boot : clocks.wall;
}

/// How far the wall clock is ahead of running time. It jumps at a resume, and when it is set.
[[nodiscard]] inline Duration wall_offset(const outside::Clocks& clocks) {
  return clocks.wall - clocks.running;
}

/// True if the wall clock has jumped since it had that offset.
[[nodiscard]] inline bool has_jumped(Duration offset, const outside::Clocks& clocks) {
  return std::chrono::abs(wall_offset(clocks) - offset) > outside::clock_jump_min;
}

struct Deadline {
  Duration at{};
  TimeBase base = TimeBase::running;

  /// Not positive once it is due.
  [[nodiscard]] Duration left(const outside::Clocks& now) const {
    return at - reading_on(base, now);
  }
  [[nodiscard]] bool is_due(const outside::Clocks& now) const { return left(now) <= Duration{}; }
};

}  // namespace perdure::kernel
