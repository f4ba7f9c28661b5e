#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "guest/code/instruction.h"
#include "guest/memory/memory_map.h"

namespace perdure::guest {

/// A jump from a place in a program's code to a trampoline, which runs a prologue, then the
/// instructions that the jump has displaced, and jumps back.
///
/// The jump may cover the starts of several instructions, and other code may jump to one of those.
/// So the trampoline is placed where the jump's offset has a privileged instruction at each such
/// start, and that faults.
struct Detour {
  static constexpr std::size_t jump_bytes = 5;
  /// Enough for any instruction that starts within the jump.
  static constexpr std::size_t code_bytes = jump_bytes - 1 + Instruction::bytes_max;

  /// `code` is what lies at `site`, and the prologue stands in for its first `replaced_bytes`.
  /// Nothing if the next instructions cannot move, or no place is free.
  static std::optional<Detour> plan(Address site, std::string_view code, std::size_t replaced_bytes,
                                    std::string_view prologue, const MemoryMap& map);

  /// Replaces the displaced instructions. It ends in nops, so that the code can still be decoded.
  std::string jump;
  Address trampoline_address = 0;
  /// Each displaced instruction starts as far from the first as it did.
  std::string trampoline;
};

template <typename Number>
[[nodiscard]] std::string operand_bytes(Number number) {
  return {reinterpret_cast<const char*>(&number), sizeof number};
}

}  // namespace perdure::guest
