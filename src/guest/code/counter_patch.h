#pragma once

#include "guest/code/detour.h"

namespace perdure::guest {

/// A Detour in place of an rdtsc, an rdtscp or a RandomDraw, which asks the stub by way of the
/// vDSO.
struct CounterPatch {
  /// `code` is what lies at `site`.
  static std::optional<Detour> plan(Address site, std::string_view code, const MemoryMap& map);
  /// Where in its trampoline an instruction is that was so far into that code.
  [[nodiscard]] static std::size_t moved_offset(std::string_view code, std::size_t offset);
};

}  // namespace perdure::guest
