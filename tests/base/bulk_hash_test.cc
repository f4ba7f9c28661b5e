#include "base/bulk_hash.h"

#include <gtest/gtest.h>

#include "base/hash.h"

namespace perdure {
namespace {

// Stored checksums must not depend on the CPU that made them.
TEST(BulkHash, GivesWhatThePlainHashDoesAtEverySize) {
  std::string bytes;
  while (bytes.size() < 5000) {
    const auto [low, high] = XXH3_128bits(bytes.data(), bytes.size());
    ASSERT_EQ(bulk_hash64(bytes), hash64(bytes));
    ASSERT_EQ(bulk_hash128(bytes), std::pair(low, high));
    bytes += static_cast<char>(low);
  }
}

}  // namespace
}  // namespace perdure
