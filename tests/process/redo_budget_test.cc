#include "process/checkpoint/redo_budget.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>

namespace perdure::process {
namespace {

constexpr Duration interval = 5s;

/// So many like processes, which each compute for `burst` in every `gap`, and were saved at once.
struct Fleet {
  Fleet(int processes, Duration burst, Duration gap, bool has_had_one = true) {
    RedoBudget budget;
    std::deque<RedoBudget::Share> shares;
    for (int i = 0; i < processes; ++i) {
      RedoBudget::Share& share =
          shares.emplace_back(budget, interval, 1s / 1ns * 3 * i / processes);
      if (has_had_one) share.on_checkpoint({}, {});
    }
    for (Duration time = 200ms; time < 60s; time += 200ms) {
      for (RedoBudget::Share& share : shares) {
        if (!share.wants_checkpoint(Instant(time), time / gap * burst)) continue;
        share.on_checkpoint(Instant(time), time / gap * burst);
        std::ignore = share.wants_checkpoint(Instant(time), time / gap * burst);
        if (time >= 30s) ++saved[time];
      }
    }
  }

  /// How many were, at each time of the second half minute.
  std::map<Duration, int> saved;
};

TEST(RedoBudget, AFewLightProcessesKeepTheirInterval) {
  EXPECT_TRUE(Fleet(4, 2ms, 1s).saved.empty());
}

TEST(RedoBudget, ManyAreSavedJustAfterABurstAndNotAllAtOnce) {
  const Fleet fleet(150, 2ms, 1s);
  EXPECT_EQ(fleet.saved.size(), 30);
  for (const auto& [time, count] : fleet.saved) {
    EXPECT_EQ(time % 1s, 0s);
    EXPECT_EQ(count, 50);
  }
}

TEST(RedoBudget, ThoseThatComputeEvenlyAreSavedAsOften) {
  const Fleet fleet(150, 400us, 200ms);
  EXPECT_EQ(fleet.saved.size(), 150);
  for (const auto& [time, count] : fleet.saved) EXPECT_EQ(count, 10);
}

TEST(RedoBudget, AResumedLifeWantsNoneBeforeItsBeginning) {
  RedoBudget budget;
  RedoBudget::Share share(budget, interval, 0);
  share.begin_at(Instant(7s));
  share.on_checkpoint(Instant(2s), {});
  EXPECT_FALSE(share.wants_checkpoint(Instant(6900ms), 1s));
  EXPECT_TRUE(share.wants_checkpoint(Instant(7s), 2s));
}

TEST(RedoBudget, TheFirstOfALifeIsNeverEarly) {
  EXPECT_TRUE(Fleet(150, 2ms, 1s, false).saved.empty());
}

}  // namespace
}  // namespace perdure::process
