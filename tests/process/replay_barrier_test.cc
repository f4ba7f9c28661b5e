#include "process/life/replay_barrier.h"

#include <gtest/gtest.h>

#include <deque>

#include "sim/machine.h"

namespace perdure::process {
namespace {

class TenReplays : public ::testing::Test {
 protected:
  TenReplays() {
    for (int i = 0; i < 10; ++i) places.emplace_back(barrier, [this] { ++released; }).on_restored();
    world.clock.run_for(100ms);
  }

  sim::World world{1};
  sim::Latency latency;
  sim::Loop loop{world.clock, world.chance, latency};
  ReplayBarrier barrier{loop};
  int released = 0;
  std::deque<ReplayBarrier::Place> places;
};

TEST_F(TenReplays, OnCrowdedCoresTheyWaitUntilOneIsLeft) {
  for (int i = 0; i < 8; ++i) EXPECT_TRUE(places[i].must_wait(10ms));
  EXPECT_TRUE(places[0].must_wait(10ms));
  EXPECT_EQ(released, 0);

  EXPECT_FALSE(places[8].must_wait(10ms));
  EXPECT_EQ(released, 8);
  EXPECT_FALSE(places[0].must_wait(10ms));
}

TEST_F(TenReplays, TheHolderOfALeaseWaitsForOnlyAnEighthOfItsTerm) {
  bool has_gone_on = false;
  ReplayBarrier::Place holder(barrier, [&] { has_gone_on = true; }, [] { return 4s; });
  holder.on_restored();
  world.clock.run_for(10s);
  EXPECT_TRUE(places[0].must_wait(10ms));
  EXPECT_TRUE(holder.must_wait(10ms));

  world.clock.run_for(501ms);

  EXPECT_TRUE(has_gone_on);
  EXPECT_FALSE(holder.must_wait(10ms));
  EXPECT_EQ(released, 0);
}

TEST_F(TenReplays, OneThatHadACoreToItselfDoesNotWait) { EXPECT_FALSE(places[0].must_wait(100ms)); }

TEST_F(TenReplays, NoneWaitsLongForReplaysThatNeverEnd) {
  world.clock.run_for(10s);
  EXPECT_TRUE(places[0].must_wait(10ms));
  world.clock.run_for(ReplayBarrier::lull_max + 1ms);
  EXPECT_EQ(released, 1);
}

TEST_F(TenReplays, OnASlowMachineTheyWaitWhileOthersKeepArrivingButNotForEver) {
  world.clock.run_for(10s);
  for (int i = 0; i < 6; ++i) {
    EXPECT_TRUE(places[i].must_wait(10ms));
    EXPECT_EQ(released, 0);
    world.clock.run_for(ReplayBarrier::wait_max / 6 + 1ms);
  }
  EXPECT_EQ(released, 6);
}

TEST_F(TenReplays, TheyAlsoWaitForThoseThatAreStillBeingRestored) {
  for (int i = 0; i < 2; ++i) places.emplace_back(barrier, [] {});
  for (int i = 0; i < 10; ++i) EXPECT_TRUE(places[i].must_wait(10ms));
  EXPECT_EQ(released, 0);
}

TEST_F(TenReplays, NoneWaitsForLivesThatHaveEnded) {
  EXPECT_TRUE(places[0].must_wait(10ms));
  EXPECT_TRUE(places[9].must_wait(10ms));
  while (places.size() > 1) places.pop_back();
  EXPECT_EQ(released, 1);
}

TEST_F(TenReplays, TheyAreACrowdUntilSoonAfterTheLast) {
  EXPECT_TRUE(barrier.is_crowded());
  places.clear();
  EXPECT_TRUE(barrier.is_crowded());
  world.clock.run_for(1s);
  EXPECT_FALSE(barrier.is_crowded());
}

}  // namespace
}  // namespace perdure::process
