#pragma once

#include "guest/code/detour.h"
#include "stub/abi.h"

namespace perdure::guest {

/// A Detour that counts its passes in one slot of stub::ProbeCounters, and traps when those say so.
/// It touches neither the flags nor the stack. Images hold this code, so its layout is fixed.
struct ProbePatch {
  /// The displaced instructions follow.
  static constexpr std::size_t prologue_bytes = 60;
  /// Where rip is after the trap.
  static constexpr std::size_t trapped_at = 42;

  /// `code` is what lies at `site`.
  static std::optional<Detour> plan(Address site, std::string_view code, std::size_t slot,
                                    const MemoryMap& map);
  /// For a thread that has stopped so far into the prologue: gives it back its registers. True if
  /// its pass has been counted.
  static bool unwind(std::size_t offset, const stub::ProbeCounters& counters,
                     stub::Registers& registers);
};

}  // namespace perdure::guest
