#include "guest/host/core_limit.h"

#include <gtest/gtest.h>

namespace perdure::guest {
namespace {

/// Whether programs that would fill every core use up a quota, if others leave them that share.
bool throttles(int cores, double share, double quota) { return cores * share >= quota; }

int settle(int cores, int all, double share, double quota, int seconds) {
  for (; seconds > 0; --seconds)
    cores = CoreLimit::next(cores, all, quota, throttles(cores, share, quota));
  return cores;
}

TEST(CoreLimit, BusyProgramsSoonHaveOnlyTheCoresThatTheQuotaPaysFor) {
  EXPECT_EQ(settle(128, 128, 1, 2, 1), 4);
  EXPECT_EQ(settle(128, 128, 1, 2, 3), 2);
  EXPECT_EQ(settle(128, 128, 1, 2, 100), 2);
  EXPECT_EQ(settle(128, 128, 1, 0.3, 3), 1);
  EXPECT_EQ(settle(128, 128, 1, 15.5, 5), 16);
}

TEST(CoreLimit, TheyGetMoreIfOthersShareThoseCores) { EXPECT_GE(settle(2, 32, 0.4, 2, 10), 4); }

TEST(CoreLimit, AnUnusedQuotaOrOneAboveTheHostLimitsNothing) {
  EXPECT_EQ(settle(2, 32, 0, 2, 20), 32);
  EXPECT_EQ(CoreLimit::next(8, 8, 16, true), 8);
}

}  // namespace
}  // namespace perdure::guest
