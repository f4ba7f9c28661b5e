#include "base/bulk_hash_avx2.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace perdure {

std::uint64_t avx2_hash64(const char* bytes, std::size_t size) { return XXH3_64bits(bytes, size); }

HashHalves avx2_hash128(const char* bytes, std::size_t size) {
  const auto [low, high] = XXH3_128bits(bytes, size);
  return {low, high};
}

}  // namespace perdure
