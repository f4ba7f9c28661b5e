#include "base/bulk_hash.h"

#include <xxhash.h>

#include "base/bulk_hash_avx2.h"

namespace perdure {

std::uint64_t bulk_hash64(std::string_view bytes) {
  return __builtin_cpu_supports("avx2") ? avx2_hash64(bytes.data(), bytes.size())
                                        : XXH3_64bits(bytes.data(), bytes.size());
}

std::pair<std::uint64_t, std::uint64_t> bulk_hash128(std::string_view bytes) {
  if (__builtin_cpu_supports("avx2")) {
    const auto [low, high] = avx2_hash128(bytes.data(), bytes.size());
    return {low, high};
  }
  const auto [low, high] = XXH3_128bits(bytes.data(), bytes.size());
  return {low, high};
}

}  // namespace perdure
