#pragma once

#include <cstdint>

namespace perdure::image {

/// A place in a program's memory, which means nothing in the node's own.
using Address = std::uint64_t;

inline constexpr std::uint64_t page_bytes = 4096;

[[nodiscard]] constexpr Address page_floor(Address address) { return address & ~(page_bytes - 1); }
/// Wraps to 0 in the last page.
[[nodiscard]] constexpr Address page_ceil(Address address) {
  return page_floor(address + page_bytes - 1);
}

/// From `start` up to, but not including, `end`.
struct Range {
  Address start = 0;
  Address end = 0;

  [[nodiscard]] constexpr std::uint64_t size() const { return end - start; }
  bool operator==(const Range&) const = default;
};

[[nodiscard]] constexpr Range page_at(Address address) { return {address, address + page_bytes}; }

}  // namespace perdure::image
