#include "outside/input_digest.h"

#include <nmmintrin.h>

#include <cstdint>
#include <cstring>

namespace perdure::outside {

[[gnu::target("sse4.2")]] std::string extend_digest(std::string_view before,
                                                    std::string_view bytes) {
  std::uint32_t sum = UINT32_MAX;
  if (before.size() == sizeof sum) std::memcpy(&sum, before.data(), sizeof sum);
  for (std::uint64_t word = 0; bytes.size() >= sizeof word; bytes.remove_prefix(sizeof word)) {
    std::memcpy(&word, bytes.data(), sizeof word);
    sum = _mm_crc32_u64(sum, word);
  }
  for (const char byte : bytes) sum = _mm_crc32_u8(sum, byte);
  return {reinterpret_cast<const char*>(&sum), sizeof sum};
}

}  // namespace perdure::outside
