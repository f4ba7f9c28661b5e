#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace perdure::guest {

/// Where one CPU's XSAVE puts each set of registers, in the standard form of Intel's manual, volume
/// 1, chapter 13.4. Up to AVX all CPUs agree. Past that, both the sets and their places differ.
struct XsaveLayout {
  struct Place {
    std::uint32_t size = 0;
    std::uint32_t offset = 0;
    bool operator==(const Place&) const = default;
  };

  static constexpr std::size_t control_word_offset = 0;
  static constexpr std::size_t mxcsr_offset = 24;
  static constexpr std::size_t mxcsr_mask_offset = 28;
  static constexpr std::size_t software_bytes_offset = 464;
  static constexpr std::size_t features_in_use_offset = 512;
  static constexpr std::size_t reserved_header_offset = 520;
  static constexpr std::size_t bytes_through_header = 576;
  static constexpr std::uint16_t initial_control_word = 0x37f;
  static constexpr unsigned avx = 2;

  /// A bit for each set, as in XCR0.
  std::uint64_t features = 0;
  /// By those bits, from AVX on.
  std::array<Place, 63> places{};

  bool operator==(const XsaveLayout&) const = default;

  /// Those that a Linux signal frame has. AMX's tiles are left out until a program asks for them.
  [[nodiscard]] std::uint64_t frame_features() const { return features & ~(1ULL << 18); }
  /// The end of the last of these sets that a frame has.
  [[nodiscard]] std::size_t bytes_for(std::uint64_t mask) const;
  [[nodiscard]] std::size_t frame_bytes() const { return bytes_for(~0ULL); }

  /// The registers of `area`, which has at least `frame_bytes`, in the frame of another CPU. It
  /// fails with ENOTSUP, naming them, if some hold data and that CPU has no place for them.
  [[nodiscard]] Result<std::string> convert(std::string_view area, const XsaveLayout& to) const;

  // These two do what the instructions would with `memory`, which has `bytes_for(mask)`, to the
  // registers in `frame`.

  void save(std::string_view frame, std::uint64_t mask, std::string& memory) const;
  /// EINVAL for a header that XRSTOR refuses.
  Result<> restore(std::string_view memory, std::uint64_t mask, std::string& frame) const;
};

[[nodiscard]] std::string name_of_register_set(unsigned bit);

}  // namespace perdure::guest
