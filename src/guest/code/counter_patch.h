#pragma once

#include "guest/code/detour.h"

namespace perdure::guest {

/// A Detour in place of an rdtsc or rdtscp, which asks the stub by way of the vDSO.
struct CounterPatch {
  /// `code` is what lies at `site`.
  static std::optional<Detour> plan(Address site, std::string_view code, const MemoryMap& map);
  /// Where in a trampoline an instruction is that was so far from the site.
  [[nodiscard]] static std::size_t moved_offset(std::size_t offset);
};

}  // namespace perdure::guest
