#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace perdure::outside {

struct Clocks {
  /// CLOCK_MONOTONIC. It stands still while the process is down or catching up, unless its
  /// Spec.clock is WALL.
  Duration running;
  /// CLOCK_BOOTTIME: running time and, by default, all the time away.
  Duration boot;
  /// CLOCK_REALTIME.
  Duration wall;
  /// How far that is behind the host's, under a Spec.clock of PAUSED.
  Duration hidden{};

  [[nodiscard]] Duration host_wall() const { return wall + hidden; }
};

/// A smaller change between the wall clock and running time may be only a pause between readings.
inline constexpr Duration clock_jump_min = std::chrono::milliseconds(100);

struct Resumes {
  std::uint64_t count = 0;
  /// In all.
  Duration away{};
};

/// A process's clocks and its alarm.
class Time {
 public:
  /// These two cost a log entry each.
  virtual Clocks read_clocks() = 0;
  virtual Duration read_cpu_time() = 0;

  /// The clocks as of the latest log entry, for free. Good for testing a deadline or stamping a
  /// file, but too old to start a sleep from.
  [[nodiscard]] virtual Clocks last_clocks() const = 0;
  /// Asks to be woken once running time reaches `deadline`. It replaces the previous request, and
  /// is part of the image. Until then, a jump of the wall clock wakes it too.
  virtual void wake_at(std::optional<Duration> deadline) = 0;
  [[nodiscard]] virtual Resumes resumes() const = 0;

 protected:
  ~Time() = default;
};

}  // namespace perdure::outside
