#include "process/checkpoint/redo_budget.h"

#include <gtest/gtest.h>

#include <deque>

namespace perdure::process {
namespace {

constexpr Duration interval = 5s;

/// When the first of so many like processes is saved. Each computes for `burst` in every `gap`.
Duration age_at_checkpoint(int processes, Duration burst, Duration gap, bool has_had_one = true) {
  RedoBudget budget;
  std::deque<RedoBudget::Share> shares;
  for (int i = 0; i < processes; ++i) {
    RedoBudget::Share& share = shares.emplace_back(budget);
    if (has_had_one) share.on_checkpoint({}, {});
  }
  for (Duration age = 200ms; age < interval; age += 200ms) {
    for (RedoBudget::Share& share : shares) {
      if (share.wants_checkpoint(Instant(age), age / gap * burst, interval)) return age;
    }
  }
  return interval;
}

TEST(RedoBudget, AFewLightProcessesKeepTheirInterval) {
  EXPECT_EQ(age_at_checkpoint(20, 2ms, 1s), interval);
}

TEST(RedoBudget, ManyAreSavedJustAfterABurstInTheSecondHalf) {
  EXPECT_EQ(age_at_checkpoint(133, 2ms, 1s), 3s);
  EXPECT_EQ(age_at_checkpoint(1000, 2ms, 1s), 3s);
}

TEST(RedoBudget, ThoseThatComputeEvenlyAreSavedLater) {
  EXPECT_EQ(age_at_checkpoint(133, 400us, 200ms), 3600ms);
}

TEST(RedoBudget, TheFirstOfALifeIsNeverEarly) {
  EXPECT_EQ(age_at_checkpoint(133, 2ms, 1s, false), interval);
}

}  // namespace
}  // namespace perdure::process
