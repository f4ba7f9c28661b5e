#pragma once

#include <cstddef>
#include <cstdint>

/// These are compiled for AVX2. So they use no inline function that other files might share.
namespace perdure {

struct HashHalves {
  std::uint64_t low;
  std::uint64_t high;
};

std::uint64_t avx2_hash64(const char* bytes, std::size_t size);
HashHalves avx2_hash128(const char* bytes, std::size_t size);

}  // namespace perdure
