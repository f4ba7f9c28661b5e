#include "node/restart_policy.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace perdure::node {
namespace {

TEST(RestartPolicy, PausesOfOneLengthAreSpreadEvenlyOverAQuarterEitherWay) {
  std::mt19937_64 chance(1);
  std::map<std::int64_t, int> by_second;

  for (int process = 0; process < 8000; ++process) ++by_second[with_jitter(16s, chance()) / 1s];

  EXPECT_EQ(by_second.begin()->first, 12);
  EXPECT_EQ(by_second.rbegin()->first, 19);
  for (const auto& [second, count] : by_second) EXPECT_NEAR(count, 1000, 150) << second;
}

}  // namespace
}  // namespace perdure::node
