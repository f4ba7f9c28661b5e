#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string_view>

namespace perdure {

/// XXH3: for checksums and fingerprints, not against an adversary. Chain calls through `seed`.
[[nodiscard]] inline std::uint64_t hash64(std::string_view bytes, std::uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

[[nodiscard]] inline std::uint64_t hash64(std::uint64_t number, std::uint64_t seed) {
  return XXH3_64bits_withSeed(&number, sizeof number, seed);
}

}  // namespace perdure
