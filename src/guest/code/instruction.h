#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "image/pages.h"
#include "stub/abi.h"

namespace perdure::guest {

/// As the instruction set numbers them.
inline constexpr auto numbered_registers = [] {
  using R = stub::Registers;
  return std::array{&R::rax, &R::rcx, &R::rdx, &R::rbx, &R::rsp, &R::rbp, &R::rsi, &R::rdi,
                    &R::r8,  &R::r9,  &R::r10, &R::r11, &R::r12, &R::r13, &R::r14, &R::r15};
}();

/// What patching needs to know of one x86-64 instruction.
struct Instruction {
  enum class Flow : std::uint8_t {
    next,    ///< It goes on to the next, and does the same at any address.
    branch,  ///< To `target` if `condition` holds.
    jump,    ///< To `target`.
    other,   ///< A call, a return, a system call, or one that traps.
  };

  static constexpr std::size_t bytes_max = 15;

  /// `code` is what lies at `address`.
  static std::optional<Instruction> decode(image::Address address, std::string_view code);

  std::size_t size = 0;
  Flow flow = Flow::other;
  image::Address target = 0;
  /// As in the low four bits of its opcode.
  std::uint8_t condition = 0;
  /// Where its memory operand's offset from rip lies, or 0 if it has none.
  std::size_t rip_offset_at = 0;
  /// HotSpot reads these back from the code that it has generated, or changes them in place:
  /// constants, addresses, the nops that it leaves for patches, and the tests that poll for a
  /// safepoint.
  bool interests_hotspot = false;
};

}  // namespace perdure::guest
