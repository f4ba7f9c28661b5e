#include "hosting/trimmer.h"

#include <gtest/gtest.h>

namespace perdure::hosting {
namespace {

constexpr Duration period = 3s;
constexpr Instant start = Instant{} + 100s;

TEST(Summaries, OfShardsThatStartTogetherAreSpreadOverThePeriod) {
  std::map<std::int64_t, int> in_quarter;
  for (std::uint64_t shard = 160; shard < 184; ++shard) {
    ++in_quarter[(summary_due(ShardId{shard}, start, period) - start) / 250ms];
  }
  for (const auto& [quarter, count] : in_quarter) EXPECT_LE(count, 3) << quarter;
}

TEST(Summaries, KeepTheirPointAfterOneThatWasLateOrEarly) {
  const ShardId shard{7};
  const Instant due = summary_due(shard, start, period);
  EXPECT_EQ(summary_due(shard, due, period), due + period);
  EXPECT_EQ(summary_due(shard, due + 1s, period), due + period);
  EXPECT_EQ(summary_due(shard, due - 1s, period), due + period);
}

}  // namespace
}  // namespace perdure::hosting
