#include "remote/names.h"

#include <gtest/gtest.h>

#include <map>

namespace perdure::remote {
namespace {

TEST(ProcessNames, ANumberedFleetFillsEveryShardEqually) {
  std::map<ShardId, int> counts;
  for (int i = 0; i < 2400 * 17; ++i) ++counts[shard_of(fmt::format("plan-{}", i), 2400)];

  ASSERT_EQ(counts.size(), 2400);
  for (const auto& [shard, count] : counts) EXPECT_EQ(count, 17);
}

TEST(ProcessNames, ANumberTooLongForAnIntegerStillHasAShard) {
  EXPECT_LT(shard_of(std::string(100, '9'), 64), ShardId{64});
}

TEST(ProcessNames, OnlyNamesThatAreSafeInPathsAndPatternsAreAccepted) {
  EXPECT_TRUE(check_process_name("plan-7.b_2"));
  for (const char* name : {"", "..", "-x", "a/b", "a b", "a*", "caf\xc3\xa9"}) {
    EXPECT_FALSE(check_process_name(name)) << name;
  }
  EXPECT_FALSE(check_process_name(std::string(129, 'a')));
}

}  // namespace
}  // namespace perdure::remote
