#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "image/pages.h"
#include "stub/abi.h"

/// A program sizes its buffers for the XSAVE of the CPU that it started on, as glibc's lazy binding
/// does. On a CPU with another layout, the instructions that would show the difference are changed
/// to fault, as in cpuid_sites.h, and the node performs them.
namespace perdure::guest {

/// How those instructions' opcodes begin.
inline constexpr std::array<std::string_view, 2> xsave_opcodes{"\x0f\xae", "\x0f\x01\xd0"};

struct XsaveInstruction {
  enum class Kind : std::uint8_t { save, restore, get_features };

  static constexpr std::size_t bytes_max = 15;

  /// Nothing unless `code` starts with one that has not been patched.
  static std::optional<XsaveInstruction> decode(std::string_view code,
                                                const stub::Registers& registers = {});
  static std::optional<XsaveInstruction> decode_patched(std::string_view code,
                                                        const stub::Registers& registers = {});

  Kind kind = Kind::save;
  std::size_t size = 0;
  /// Of its area, given those registers.
  image::Address address = 0;
};

/// The bit in XCR0 of the registers that the first instruction of `code` needs, if they are past
/// AVX.
[[nodiscard]] std::optional<unsigned> register_set_needed_by(std::string_view code);

}  // namespace perdure::guest
