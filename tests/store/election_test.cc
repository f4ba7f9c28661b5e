#include "tests/store/scenario.h"

namespace perdure::store::testing {
namespace {

using ::testing::HasSubstr;
using Election = Scenario;

TEST_F(Election, TheHomeOwnsANewShard) {
  EXPECT_EQ(site.owner_of(shard), 0);
  EXPECT_TRUE(commits());
}

TEST_F(Election, AStallOfAnyThreeNodesCausesNoFailover) {
  for (std::size_t round = 0; round < 40; ++round) {
    for (std::size_t node = 0; node < 4; ++node) {
      if (node != round % 4) site.machine(node).stall(300ms);
    }
    site.run_for(1007ms);
  }
  EXPECT_EQ(site.history(shard).owners(), 1);
  EXPECT_EQ(site.node(0).losses, 0);
}

TEST_F(Election, NorDoesAPauseOfTheirLoops) {
  for (std::size_t round = 0; round < 40; ++round) {
    for (std::size_t node = 0; node < 4; ++node) {
      if (node != round % 4) site.machine(node).loop().pause(300ms);
    }
    site.run_for(1007ms);
  }
  EXPECT_EQ(site.history(shard).owners(), 1);
  EXPECT_EQ(site.node(0).losses, 0);
}

TEST_F(Election, StalledNodesDoNotBlameEachOther) {
  for (std::size_t node = 0; node < 4; ++node) site.machine(node).loop().pause(10s);
  site.run_for(13s);
  EXPECT_EQ(site.node(0).losses, 0);
}

TEST_F(Election, SlowDisksEverywhereCostOneElection) {
  ASSERT_TRUE(commits());
  for (std::size_t node = 0; node < 4; ++node) site.machine(node).set_job_latency({3s, 3s});

  cut_power({0});

  EXPECT_TRUE(is_owned_within(40s));
  EXPECT_EQ(site.owner_of(shard), 1);
}

TEST_F(Election, ThePlannedSuccessorTakesOverFromASilentOwner) {
  ASSERT_TRUE(commits());
  cut_power({0});
  ASSERT_TRUE(is_owned_within(700ms));
  EXPECT_EQ(site.owner_of(shard), 1);
  EXPECT_TRUE(commits());
}

TEST_F(Election, OnlyTheSuccessorExpectsToSucceedAnOverdueOwner) {
  site.run_for(2s);

  site.machine(0).stall(300ms);
  site.run_for(1s);

  EXPECT_THAT(site.node(1).successions, ::testing::ElementsAre(true, false));
  for (const std::size_t node : {0, 2, 3})
    EXPECT_THAT(site.node(node).successions, ::testing::Each(false));
}

TEST_F(Election, OnlyTheSuccessorExpectsToSucceedAFrozenOwner) {
  site.run_for(2s);

  site.machine(0).loop().pause(2250ms);
  site.run_for(3s);

  EXPECT_THAT(site.node(1).successions, ::testing::ElementsAre(true, false));
  for (const std::size_t node : {0, 2, 3})
    EXPECT_THAT(site.node(node).successions, ::testing::Each(false));
}

TEST_F(Election, ASuccessorHasDroppedWhatWasForgotten) {
  owner().append(shard);
  owner().append(shard);
  owner().forget(shard, 0);
  site.run_for(500ms);
  cut_power({0});
  ASSERT_TRUE(is_owned_within(1s));
  EXPECT_EQ(owner().records_handed, 2);
}

TEST_F(Election, ASuccessorThatLagsAdoptsTheBestLog) {
  cut(0, 1);
  ASSERT_TRUE(commits());
  cut_power({0});
  ASSERT_TRUE(is_owned_within(800ms));
  EXPECT_EQ(site.owner_of(shard), 1);
}

TEST_F(Election, AReturningNodeIsNoticedAtOnceAndUnseatsNobody) {
  cut_power({0});
  site.run_for(20s);
  ASSERT_TRUE(commits());
  start({0});
  EXPECT_TRUE(site.run_until([&] { return site.is_proven(0); }, 50ms));
  site.run_for(5s);
  EXPECT_EQ(site.owner_of(shard), 1);
  EXPECT_EQ(site.history(shard).owners(), 2);
}

TEST_F(Election, ANodeThatCannotHearTheOwnerUnseatsNobody) {
  cut(0, 1);
  site.run_for(10s);
  site.world.fabric.heal();
  site.run_for(5s);
  EXPECT_EQ(site.history(shard).owners(), 1);
}

TEST_F(Election, ARestartedOwnerTakesANewBallotAtOnce) {
  const std::uint64_t ballot = status(0).ballot();
  cut_power({0});
  start({0});
  ASSERT_TRUE(is_owned_within(50ms));
  EXPECT_EQ(site.owner_of(shard), 0);
  EXPECT_GT(status(0).ballot(), ballot);
}

TEST_F(Election, AfterASiteRestartTheHomeGoesBeforeTheLastOwnerAndWaitsForNoDarkRack) {
  cut_power({0});
  ASSERT_TRUE(is_owned_within(1s));
  cut_power({1, 2, 3});
  start({0, 2, 3});
  ASSERT_TRUE(is_owned_within(50ms));
  EXPECT_EQ(site.owner_of(shard), 0);
}

TEST_F(Election, AfterASiteRestartTheLastOwnerReplacesADarkHome) {
  cut_power({0});
  ASSERT_TRUE(is_owned_within(1s));
  cut_power({1, 2, 3});
  start({1, 2, 3});
  ASSERT_TRUE(is_owned_within(1100ms));
  EXPECT_EQ(site.owner_of(shard), 1);
}

TEST_F(Election, AShardWhoseOwnerRestartsAloneGoesHomeAtOnce) {
  cut_power({0});
  ASSERT_TRUE(is_owned_within(1s));
  start({0});
  site.run_for(2s);
  cut_power({1});
  start({1});
  ASSERT_TRUE(is_owned_within(50ms));
  EXPECT_EQ(site.owner_of(shard), 0);
}

TEST_F(Election, AfterASiteRestartALateOwnerKeepsItsShard) {
  cut_power({0, 1, 2, 3});
  start({1, 2, 3});
  site.run_for(900ms);
  start({0});
  ASSERT_TRUE(is_owned_within(50ms));
  EXPECT_EQ(site.owner_of(shard), 0);
}

TEST_F(Election, AfterASiteRestartTheSuccessorReplacesADarkOwner) {
  cut_power({0, 1, 2, 3});
  start({1, 2, 3});
  ASSERT_TRUE(is_owned_within(1100ms));
  EXPECT_EQ(site.owner_of(shard), 1);
}

TEST_F(Election, AnIsolatedOwnerCommitsAndConfirmsNothingAndResigns) {
  site.world.fabric.isolate(site.machine(0).host());
  site.node(0).append(shard);
  site.node(0).confirm(shard);
  site.run_for(2s);
  EXPECT_EQ(site.node(0).losses, 1);
  EXPECT_EQ(site.node(0).confirmations, 0);
  EXPECT_EQ(committed(), 0);
  site.world.fabric.heal();
  ASSERT_TRUE(commits());
  EXPECT_TRUE(settles());
}

TEST_F(Election, AQuorumConfirmsItsOwner) {
  cut_power({3});
  owner().confirm(shard);
  EXPECT_TRUE(site.run_until([&] { return owner().confirmations == 1; }, 10ms));
}

TEST_F(Election, TwoOfFourWaitAndSayWhy) {
  cut_power({0, 1});
  EXPECT_FALSE(is_owned_within(10s));
  EXPECT_THAT(status(2).trouble(), HasSubstr("needs 3 proven replicas"));
}

TEST_F(Election, APlannedStopHoldsElectionsForAWhile) {
  AdminRequest hold;
  hold.set_hold_elections(true);
  for (std::size_t node = 0; node < 4; ++node) site.ask(node, hold);
  site.run_for(50ms);
  cut_power({0});
  EXPECT_FALSE(is_owned_within(5s));
  EXPECT_TRUE(is_owned_within(10s));
}

}  // namespace
}  // namespace perdure::store::testing
