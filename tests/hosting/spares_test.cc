#include <gmock/gmock.h>

#include "tests/hosting/site.h"

namespace perdure::hosting::testing {
namespace {

struct VolumesWithSpares : ::testing::Test {
  void TearDown() override { EXPECT_EQ(site.wrong_replies(), 0); }

  /// More than the log may hold untrimmed.
  [[nodiscard]] bool writes_much() {
    site.set_writes(100, 20'000);
    const bool is_written = site.await_replies(3 * limits.untrimmed_bytes_max / 20'000);
    site.set_writes(50);
    return is_written;
  }

  bool spares_have_copies() {
    return std::filesystem::exists(site.folder_of(0, 0)) ||
           std::filesystem::exists(site.folder_of(5, 0));
  }

  Site site{1, Defect::none, /*has_spares=*/true};
};

TEST_F(VolumesWithSpares, ServersFailOverWhenTwoMembersAreLostAtOnce) {
  site.run_for(3s);
  EXPECT_FALSE(spares_have_copies());

  for (const std::size_t node : {1, 2}) site.nodes[node].cut_power();
  const Instant lost_at = site.world.clock.now();

  EXPECT_TRUE(site.await_replies());
  EXPECT_LT(site.world.clock.now() - lost_at, 1500ms);
}

TEST_F(VolumesWithSpares, WhatIsTrimmedMeanwhileOutlivesTheDisksOfTheOtherTwo) {
  for (const std::size_t node : {1, 2}) site.nodes[node].cut_power();
  ASSERT_TRUE(writes_much());

  for (const std::size_t node : {3, 4}) site.wipe(node);
  site.mend();

  EXPECT_TRUE(site.await_replies());
  EXPECT_TRUE(site.await_copies());
  EXPECT_TRUE(site.await([&] { return !spares_have_copies(); }));
}

TEST_F(VolumesWithSpares, TheyKeepTheirCopiesUntilThreeMembersHaveTheirs) {
  for (const std::size_t node : {1, 2}) site.block_copy(node, 0);
  ASSERT_TRUE(writes_much());
  site.mend();

  site.run_for(15s);
  EXPECT_TRUE(spares_have_copies());
  std::filesystem::remove(site.folder_of(1, 0));

  EXPECT_TRUE(site.await([&] { return !spares_have_copies(); }));
}

}  // namespace
}  // namespace perdure::hosting::testing
