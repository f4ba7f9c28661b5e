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

class ThreeHolders : public TenReplays {
 protected:
  ThreeHolders() {
    for (int i = 0; i < 3; ++i)
      holders.emplace_back(barrier, [this] { ++released; }, [] { return 4s; }).on_restored();
    world.clock.run_for(300ms);
    EXPECT_TRUE(holders[0].must_wait(10ms));
    world.clock.run_for(700ms);
  }

  std::deque<ReplayBarrier::Place> holders;
};

TEST_F(ThreeHolders, OneWaitsOnForTheOthersUntilAThirdOfItsTermHasPassed) {
  world.clock.run_for(300ms);
  EXPECT_EQ(released, 0);
  world.clock.run_for(40ms);
  EXPECT_EQ(released, 1);
}

TEST_F(ThreeHolders, OneGoesOnOnceTheOthersHaveCaughtUp) {
  EXPECT_EQ(released, 0);
  EXPECT_TRUE(holders[1].must_wait(10ms));
  world.clock.run_for(110ms);
  EXPECT_EQ(released, 1);
}

TEST_F(TenReplays, TheirRushLastsWhileFirstCallsAreSlowButNotForEver) {
  places.clear();
  Duration lasted{};
  for (; barrier.is_in_a_rush() && lasted < 1min; lasted += 250ms) {
    barrier.on_slow_first_call();
    world.clock.run_for(250ms);
  }
  EXPECT_GE(lasted, ReplayBarrier::rush_max);
  EXPECT_LE(lasted, ReplayBarrier::rush_max + 1s);
}

TEST_F(TenReplays, ASlowCallBeginsNoRush) {
  places.clear();
  world.clock.run_for(1s);
  barrier.on_slow_first_call();
  EXPECT_FALSE(barrier.is_in_a_rush());
}

TEST_F(TenReplays, TheLastStragglesOnceTheOthersHaveGoneOn) {
  for (int i = 0; i < 8; ++i) EXPECT_TRUE(places[i].must_wait(10ms));
  EXPECT_FALSE(places[9].is_straggling());

  EXPECT_FALSE(places[8].must_wait(10ms));

  EXPECT_TRUE(places[9].is_straggling());
  EXPECT_FALSE(places[0].is_straggling());
  while (places.size() > 1) places.pop_front();
  EXPECT_FALSE(places[0].is_straggling());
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
