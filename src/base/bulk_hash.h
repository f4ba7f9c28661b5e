#pragma once

#include <cstdint>
#include <string_view>
#include <utility>

/// XXH3 with the widest vectors that the CPU has, for pages and longer runs of bytes.
namespace perdure {

/// The same number as `hash64` gives with no seed.
[[nodiscard]] std::uint64_t bulk_hash64(std::string_view bytes);
[[nodiscard]] std::pair<std::uint64_t, std::uint64_t> bulk_hash128(std::string_view bytes);

}  // namespace perdure
