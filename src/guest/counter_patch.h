#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "guest/memory_map.h"

namespace perdure::guest {

/// Turns an rdtsc or rdtscp into a jump to a trampoline, which asks the stub by way of the vDSO.
///
/// The jump also covers the start of the next instructions, which move to the trampoline. Other
/// code may jump to one of those. So the trampoline is placed where the jump's offset has a
/// privileged instruction at each such start, and that faults.
struct CounterPatch {
  static constexpr std::size_t jump_bytes = 5;
  /// Enough for any instruction that starts within the jump.
  static constexpr std::size_t code_bytes = jump_bytes + 14;

  /// `code` is what lies at `site`. Nothing if its instructions cannot move, or no place is free.
  static std::optional<CounterPatch> plan(Address site, std::string_view code,
                                          const MemoryMap& map);
  /// Where in a trampoline an instruction is that was so far from the site.
  [[nodiscard]] static std::size_t moved_offset(std::size_t offset);

  /// Replaces the first bytes at the site.
  std::string jump;
  Address trampoline_address = 0;
  std::string trampoline;
};

}  // namespace perdure::guest
