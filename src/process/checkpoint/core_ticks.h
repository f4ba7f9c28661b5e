#pragma once

#include <sched.h>

#include <cstdint>
#include <string_view>

namespace perdure::process {

/// Running totals of some cores' time, whoever used it. What a hypervisor took counts as busy.
struct CoreTicks {
  std::uint64_t busy = 0;
  std::uint64_t idle = 0;

  /// Of the cores that this process may run on.
  [[nodiscard]] static CoreTicks read();
  /// `text` is as in /proc/stat.
  [[nodiscard]] static CoreTicks parse(std::string_view text, const cpu_set_t& cores);

  /// From 0 to 1, and 0 if no time has been counted.
  [[nodiscard]] double busy_since(CoreTicks before) const;
};

}  // namespace perdure::process
