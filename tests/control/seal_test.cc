#include "control/etcd/seal.h"

#include <gtest/gtest.h>

namespace perdure::control {
namespace {

constexpr std::string_view value = "\x08\x01\x12\x06ledger";

TEST(Seal, NoFlippedBitGivesAnotherValue) {
  const std::string sound = seal("key", value);
  ASSERT_EQ(unseal("key", sound), value);

  for (std::size_t bit = 0; bit < 8 * sound.size(); ++bit) {
    std::string stored = sound;
    stored[bit / 8] = static_cast<char>(stored[bit / 8] ^ (1 << bit % 8));
    EXPECT_EQ(unseal("key", stored).value_or(std::string(value)), value) << bit;
  }
}

TEST(Seal, AValueUnderAnotherKeyIsDamaged) { EXPECT_FALSE(unseal("kez", seal("key", value))); }

TEST(Seal, AValueOfAnEarlierReleaseIsReadAsItIs) { EXPECT_EQ(unseal("key", value), value); }

}  // namespace
}  // namespace perdure::control
