// Seeded runs of random faults under load. PERDURE_SIM_SEEDS=FIRST:COUNT chooses other seeds and
// prints what they reached, and PERDURE_SIM_LOG=1 shows what happens.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <sstream>

#include "tests/store/ordeal.h"
#include "tests/store/tally.h"

namespace perdure::store::testing {
namespace {

constexpr std::uint64_t seeds_per_test = 50;

void expect_seeds_to_pass(std::uint64_t first, std::uint64_t count) {
  for (std::uint64_t seed = first; seed < first + count; ++seed) {
    EXPECT_THAT(Ordeal(seed).run(), ::testing::IsEmpty()) << "PERDURE_SIM_SEEDS=" << seed << ":1";
  }
}

/// Several tests, so that they can run side by side.
class FixedSeeds : public ::testing::TestWithParam<int> {};

TEST_P(FixedSeeds, LoseNothingCommittedAndEndInOrder) {
  const Tally tally;
  expect_seeds_to_pass(1 + GetParam() * seeds_per_test, seeds_per_test);
  // Otherwise the faults have stopped biting.
  for (const char* path :
       {"shard # no longer owned: handed over to #", "shard # this node is no longer a member",
        "a tombstone is invited again", "fault: wipe the disk #", "a secret is erased"}) {
    EXPECT_TRUE(tally.counts().contains(path)) << path;
  }
}

INSTANTIATE_TEST_SUITE_P(RandomFaults, FixedSeeds, ::testing::Range(0, 4));

class SeedsWithSpares : public ::testing::TestWithParam<int> {};

TEST_P(SeedsWithSpares, LoseNothingCommittedAndEndInOrder) {
  constexpr std::uint64_t count = 15;
  const Tally tally;
  expect_seeds_to_pass(Ordeal::first_seed_with_spares + GetParam() * count, count);
  EXPECT_TRUE(tally.counts().contains("shard # this spare is released"));
}

INSTANTIATE_TEST_SUITE_P(RandomFaults, SeedsWithSpares, ::testing::Range(0, 2));

TEST(RandomFaults, ChosenSeedsPass) {
  const char* seeds = std::getenv("PERDURE_SIM_SEEDS");
  std::uint64_t first = 0;
  std::uint64_t count = 1;
  char colon = 0;
  ASSERT_TRUE(seeds == nullptr || std::istringstream(seeds) >> first >> colon >> count)
      << "write FIRST:COUNT";
  const Tally tally;
  expect_seeds_to_pass(first, count);
  if (seeds == nullptr) return;
  for (const auto& [kind, times] : tally.counts()) fmt::print("reached {} {}\n", times, kind);
}

TEST(RandomFaults, ASeedRepeatsExactly) {
  const Tally tally;
  const auto digest_of = [](std::uint64_t seed) {
    Ordeal ordeal(seed);
    ordeal.run();
    return ordeal.digest();
  };
  EXPECT_EQ(digest_of(7), digest_of(7));
  EXPECT_NE(digest_of(7), digest_of(8));
}

}  // namespace
}  // namespace perdure::store::testing
