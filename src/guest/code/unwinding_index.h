#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <ranges>

#include "guest/memory/memory_map.h"

namespace perdure::guest {

/// The function that holds `address`, by the .eh_frame_hdr at `index`. `word` gives the four bytes
/// at an address, or 0. It knows only the encodings that GCC, Clang and their linkers use, as the
/// LSB's chapter on exception frames describes them.
template <typename ReadWord>
[[nodiscard]] std::optional<Range> find_function(Address address, Address index, ReadWord word) {
  constexpr std::int32_t version_and_encodings = 0x3b031b01;
  if (index == 0 || word(index) != version_and_encodings) return std::nullopt;
  const Address rows = index + 12;
  const auto row_numbers = std::views::iota(0, std::max(word(index + 8), 0));
  const auto start_of = [&](std::int64_t row) { return index + word(rows + 8 * row); };
  const std::int64_t row =
      std::ranges::upper_bound(row_numbers, address, {}, start_of) - row_numbers.begin() - 1;
  if (row < 0) return std::nullopt;

  const Address entry = index + word(rows + 8 * row + 4);
  const Range function{start_of(row), start_of(row) + std::max(word(entry + 12), 0)};
  const bool agrees = entry + 8 + word(entry + 8) == function.start;
  if (!agrees || address < function.start || address >= function.end) return std::nullopt;
  return function;
}

}  // namespace perdure::guest
