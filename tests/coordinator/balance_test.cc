#include <random>

#include "tests/coordinator/model_site.h"

namespace perdure::coordinator {
namespace {

using ::testing::AllOf;
using ::testing::Each;
using ::testing::Ge;
using ::testing::Le;

TEST_F(Balancing, AMemberWhoseCopyKeepsFailingIsReplacedAndTriedAgainMuchLater) {
  make_site(10, 5);
  const NodeId member{shards[0].config().members(2)};
  const auto is_member = [&] { return store::takes_part(shards[0].config(), member); };

  shards[0].add_failing(member.value());
  run(55);
  EXPECT_TRUE(is_member());
  run(10);
  EXPECT_FALSE(is_member());

  shards[0].clear_failing();
  EXPECT_EQ(run(500), 0);
  run(200);
  EXPECT_TRUE(is_member());
}

TEST_F(Balancing, AShardIsNotHandedBackToAHomeThatCouldNotRunIt) {
  make_site(10, 5);
  const NodeId home = owners[0];
  shards[0].add_standing_last(home.value());
  owners[0] = NodeId{shards[0].config().members(1)};

  EXPECT_EQ(run(600), 0);

  shards[0].clear_standing_last();
  run(200);
  EXPECT_EQ(owners[0], home);
}

TEST_F(Balancing, NoneIsReplacedIfMostFail) {
  make_site(10, 5);
  for (const int place : {0, 1, 2}) shards[0].add_failing(shards[0].config().members(place));

  EXPECT_EQ(run(200), 0);
}

TEST_F(Balancing, OrdinaryDifferencesOfUseMoveNothing) {
  make_site(30, 5);
  std::minstd_rand random(1);
  std::lognormal_distribution spread(0.0, 0.25);
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    use(shard, 0.1 * spread(random), 0.07 * spread(random));
  }

  EXPECT_EQ(run(120), 0);
}

TEST_F(Balancing, ASmallMachineShedsShardsBeforeAnyProcessFillsIt) {
  make_site(10, 5);
  sizes[3] = resources(2, 2);

  settle();

  EXPECT_THAT(owned()[3], AllOf(Ge(2), Le(3)));
  EXPECT_THAT(owned(), Each(Le(9)));
  EXPECT_LE(pauses, 6);
}

TEST_F(Balancing, ALargeMachineTakesShardsInProportion) {
  make_site(10, 5);
  sizes[3] = resources(32, 8);

  settle();

  // Four parts in thirteen are 24.6 shards.
  EXPECT_THAT(owned()[3], AllOf(Ge(21), Le(25)));
}

TEST_F(Balancing, ShardsThatFillOneNodesMemoryAreSpread) {
  make_site(10, 5);
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    use(shard, owners[shard] == NodeId{0} ? 1 : 0.25, 0.01);
  }
  ASSERT_EQ(gib_used()[0], 8);

  settle();

  EXPECT_THAT(gib_used(), Each(Le(4)));
}

TEST_F(Balancing, ShardsThatFillOneNodesCoresAreSpreadAndComeBackOnceTheyAreQuiet) {
  make_site(10, 5);
  const std::vector<NodeId> at_first = owners;
  for (const std::size_t shard : {0, 10, 20}) use(shard, 0, 1);
  ASSERT_EQ(cores_used()[0], 3);

  settle();
  EXPECT_THAT(cores_used(), Each(Le(1)));

  for (const std::size_t shard : {0, 10, 20}) use(shard, 0, 0);
  // Its average takes 400 s to fall far enough.
  run(500);
  settle();
  EXPECT_EQ(owners, at_first);
}

TEST_F(Balancing, ABurstMovesNothing) {
  make_site(10, 5);
  for (std::size_t shard = 0; shard < shards.size(); ++shard) use(shard, 0.1, 0.05);
  run(30);

  use(0, 0.1, 1);
  EXPECT_EQ(run(3), 0);
  use(0, 0.1, 0.05);
  EXPECT_EQ(run(60), 0);
}

TEST_F(Balancing, AFleetsStartMovesNothingThoughItTakesOneNodesCoresForAWhile) {
  make_site(10, 5);
  for (std::size_t shard = 0; shard < shards.size(); ++shard) use(shard, 0, 0);
  run(5);

  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    use(shard, 0.1, owners[shard] == NodeId{0} ? 0.15 : 0.07);
  }
  EXPECT_EQ(run(20), 0);
  for (std::size_t shard = 0; shard < shards.size(); ++shard) use(shard, 0.1, 0.07);
  EXPECT_EQ(run(200), 0);
}

TEST_F(Balancing, ASlowMachineWithCoresToSpareKeepsItsShards) {
  make_site(10, 5);
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    use(shard, 0.1, owners[shard] == NodeId{0} ? 0.12 : 0.05);
  }

  EXPECT_EQ(run(300), 0);
}

TEST_F(Balancing, WithoutSizesShardsAreOnlyCounted) {
  make_site(10, 5);
  sizes[7] = {};
  for (const std::size_t shard : {0, 10, 20}) use(shard, 4, 1);

  EXPECT_EQ(run(60), 0);
}

TEST_F(Balancing, MachinesThatAreAddedGetTheirShareAndFewOtherShardsMove) {
  make_site(30, 5);
  run(1);
  while (places.size() < 40) add_node();

  settle();

  EXPECT_THAT(owned(), Each(6));
  EXPECT_LE(pauses, 70);
}

TEST_F(Balancing, ASmallMachineThatReturnsAfterItsRepairGetsItsSmallShareBack) {
  make_site(10, 5);
  sizes[3] = resources(4, 1);
  settle();

  lose(NodeId{3});
  run(60);
  settle();
  ASSERT_EQ(owned()[3], 0);
  away.clear();
  settle();

  EXPECT_THAT(owned()[3], AllOf(Ge(3), Le(5)));
  EXPECT_THAT(owned(), Each(Le(9)));
}

TEST_F(Balancing, ItComesToRestWhateverTheSizesAndUses) {
  make_site(9, 4);
  std::minstd_rand random(2);
  std::lognormal_distribution spread(0.0, 0.7);
  for (int round = 0; round < 20; ++round) {
    SCOPED_TRACE(round);
    if (round % 5 == 4) add_node();
    sizes[random() % sizes.size()] = resources(8 * spread(random), 2 * spread(random));
    for (std::size_t shard = 0; shard < shards.size(); ++shard) {
      if (random() % 3 == 0) use(shard, 0.3 * spread(random), 0.1 * spread(random));
    }
    ASSERT_NO_FATAL_FAILURE(settle());
  }
}

TEST_F(Balancing, TwoMachinesThatJoinASmallSiteTakeTheirShareAndNothingElseMoves) {
  for (const std::size_t nodes : {4, 8, 10, 15}) {
    SCOPED_TRACE(nodes);
    places.clear();
    sizes.clear();
    machines.clear();
    shards.clear();
    owners.clear();
    steward = Steward({});
    make_site(nodes, nodes % 5 == 0 ? 5 : 4);
    run(1);
    pauses = 0;
    add_node();
    add_node();

    settle();

    const double share = static_cast<double>(shards.size()) / static_cast<double>(nodes + 2);
    EXPECT_THAT(owned(), Each(AllOf(Ge(share - 1.5), Le(share + 1.5))));
    EXPECT_LE(pauses, 2 * share + 2);
  }
}

TEST_F(Balancing, UnevenHostsThatAllHaveRoomMoveNothing) {
  make_site(60, 10, true);
  std::minstd_rand random(3);
  std::lognormal_distribution spread(0.0, 0.3);
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    use(shard, 0.1 * spread(random), 0.04 * spread(random));
  }
  for (std::size_t node = 0; node < places.size(); node += 10) {
    machines[node] = {.slowness = 2, .other_cores = 0.5};
  }

  EXPECT_EQ(run(300), 0);
}

TEST_F(Balancing, NothingMovesJustAfterARestart) {
  make_site(10, 5);
  restart({0, 11});

  EXPECT_EQ(run(118), 0);
  EXPECT_EQ(run(10), 2);
}

TEST_F(Balancing, ATenthAtHalfSpeedShedWithinSecondsAndOnlyOnce) {
  make_site(300, 10, true);
  use_everywhere(0.1, 0.1);
  for (Machine& machine : machines) machine.other_cores = 0.2;
  ASSERT_EQ(run(30), 0);

  for (std::size_t node = 0; node < places.size(); node += 11) {
    machines[node] = {.slowness = 2, .other_cores = 0.4};
  }
  ASSERT_GT(std::ranges::max(loads()), 1);
  run(20);

  EXPECT_THAT(loads(), Each(Le(0.91)));
  EXPECT_LE(pauses, 28 * 4);
  // Each may have shed one too many.
  EXPECT_LE(run(200), 28);
  EXPECT_EQ(run(200), 0);
}

TEST_F(Balancing, NoShardGoesBackToAMachineThatWouldShedItAgain) {
  for (const double slowness : {1.8, 2.5, 5.0}) {
    SCOPED_TRACE(slowness);
    if (places.empty()) make_site(10, 5);
    use_everywhere(0.1, 0.11);
    machines[3].slowness = slowness;

    run(30);

    EXPECT_THAT(loads(), Each(Le(0.85)));
    run(600);
    EXPECT_EQ(run(1200), 0);
  }
}

TEST_F(Balancing, AMachineThatIsKeptWaitingShedsThoughItSeemsIdle) {
  make_site(10, 5);
  use_everywhere(0.1, 0.05);
  run(30);

  machines[3].loop_delay = 20ms;
  run(15);

  EXPECT_EQ(owned()[3], 0);
  EXPECT_EQ(run(600), 0);
}

TEST_F(Balancing, AMachineWhoseOwnLoadKeepsItWaitingIsTriedLessAndLessOften) {
  make_site(10, 5);
  use_everywhere(0.1, 0.05);
  const auto requests_in = [&](int seconds) {
    int requests = 0;
    for (; seconds > 0; --seconds) {
      machines[3].loop_delay = owned()[3] > 5 ? 20ms : 0ms;
      requests += run(1);
    }
    return requests;
  };

  EXPECT_GT(requests_in(3000), 0);
  EXPECT_EQ(requests_in(1500), 0);
}

TEST_F(Balancing, ASlowMachineShedsThoughItKeepsTheOthersTroubled) {
  make_site(10, 5);
  use_everywhere(0.1, 0.05);
  for (Machine& machine : machines) machine.is_troubled = true;
  machines[3].loop_delay = 20ms;

  EXPECT_EQ(run(30), 0);
  run(15);

  EXPECT_EQ(owned()[3], 0);
}

TEST_F(Balancing, AMachineWhoseMembersAreAllFullCopiesAsFewShardsAsItMust) {
  make_site(10, 5);
  use_everywhere(0.1, 0.05);
  for (Machine& machine : machines) machine.other_cores = 1.5;
  use(3, 0.1, 0.2);
  for (int count = 0; count < 12; ++count) add_node();
  builds_stall = true;

  EXPECT_EQ(run(10), 0);
  // Balance has yet to begin.
  run(9);

  EXPECT_THAT(builds_under_way(), AllOf(Ge(1), Le(3)));
}

TEST_F(Balancing, ASiteThatIsFullEverywhereMovesNothingAndQuarantinesNone) {
  make_site(10, 5);
  use_everywhere(0.1, 0.1);
  for (Machine& machine : machines) machine.other_cores = 1.2;
  machines[3] = {.slowness = 2, .other_cores = 1, .loop_delay = 40ms};

  EXPECT_EQ(run(600), 0);
  EXPECT_TRUE(quarantined.empty());

  for (Machine& machine : machines) machine.other_cores = 0;
  run(60);
  EXPECT_TRUE(quarantined.contains(NodeId{3}));
}

TEST_F(Balancing, ASlowMachineIsQuarantinedThoughTheOthersAreBusy) {
  make_site(10, 5);
  use_everywhere(0.1, 0.05);
  for (Machine& machine : machines) machine.other_cores = 1.25;
  machines[3].loop_delay = 40ms;

  run(65);

  EXPECT_EQ(owned()[3], 0);
  EXPECT_TRUE(quarantined.contains(NodeId{3}));
}

TEST_F(Balancing, AQuarantinedNodeIsASpareWhereThereIsNoOther) {
  make_site(6, 6);
  machines[3].loop_delay = 40ms;

  run(120);

  ASSERT_TRUE(quarantined.contains(NodeId{3}));
  EXPECT_EQ(replicas_on(3), 0);
  for (const store::ShardStatus& shard : shards) EXPECT_EQ(shard.config().spares_size(), 2);
}

TEST_F(Balancing, AFullSiteGivesShardsToMachinesThatAreAdded) {
  make_site(10, 5);
  use_everywhere(0.1, 0.22);
  run(60);

  for (int count = 0; count < 5; ++count) add_node();
  settle();

  EXPECT_THAT(loads(), Each(Le(0.8)));
  EXPECT_LE(pauses, 32);
}

TEST_F(Balancing, ANodeThatReturnsToASiteWhoseCoresAreAlwaysFullGetsShardsBack) {
  make_site(10, 5);
  use_everywhere(0.1, 0.2);
  for (Machine& machine : machines) machine.loop_delay = 70ms;
  lose(NodeId{3});
  run(30);

  away.clear();
  machines[3] = {};
  run(60);

  EXPECT_GE(owned()[3], 5);
}

TEST_F(Balancing, RepairWaitsForSpareCpuButNotForEver) {
  make_site(20, 10);
  for (Machine& machine : machines) machine.other_cores = 1.8;
  run(30);
  const int replicas = replicas_on(3);

  lose(NodeId{3});
  run(240);
  EXPECT_EQ(replicas_on(3), replicas);

  builds_stall = true;
  run(60);
  EXPECT_EQ(builds_under_way(), 2);
  builds_stall = false;
  run(60);
  EXPECT_EQ(replicas_on(3), 0);
}

TEST_F(Balancing, RepairWaitsWhileManyNodesAreTroubledAndThenKeepsToOneBudget) {
  make_site(60, 10);
  run(30);
  builds_stall = true;
  lose(NodeId{3});
  lose(NodeId{13});
  for (Machine& machine : machines) machine.is_troubled = true;

  run(100);
  EXPECT_EQ(builds_under_way(), 0);

  for (Machine& machine : machines) machine.is_troubled = false;
  run(30);
  EXPECT_EQ(builds_under_way(), 15);
}

TEST_F(Balancing, ALostRacksSparesAreReplacedAFewAtATime) {
  make_site(100, 10);
  run(30);
  for (std::size_t node = 3; node < places.size(); node += 10) lose(NodeId{node});
  const auto count_lost_spares = [&] {
    return std::ranges::count_if(shards, [&](const store::ShardStatus& shard) {
      return std::ranges::any_of(store::spares(shard.config()),
                                 [&](NodeId node) { return away.contains(node); });
    });
  };
  ASSERT_GT(count_lost_spares(), 100);

  for (int second = 0; second < 120; ++second) EXPECT_LE(run(1), 32);

  EXPECT_EQ(count_lost_spares(), 0);
}

TEST_F(Balancing, ReplicasThatLagAfterARestartMakeNoReplacementUrgent) {
  make_site(20, 10);
  builds_stall = true;
  quarantined[NodeId{3}] = store::SLOW_DISK;
  for (store::ShardStatus& shard : shards) {
    for (const std::uint64_t node : shard.config().spares()) shard.add_unready_spares(node);
    shard.add_lacking_copies(shard.config().members(1));
  }
  restart({});

  run(3);

  EXPECT_EQ(builds_under_way(), 0);
}

TEST_F(Balancing, NorDoThoseOfAFullSiteUnlessTheyAreAway) {
  make_site(20, 10);
  for (Machine& machine : machines) machine.other_cores = 2.2;
  builds_stall = true;
  run(30);
  lose(NodeId{3});
  for (store::ShardStatus& shard : shards) {
    if (!store::is_voter(shard.config(), NodeId{3})) continue;
    shard.add_ailing(shard.config().members(shard.config().members(3) == 3 ? 2 : 3));
  }

  run(90);
  EXPECT_EQ(builds_under_way(), 0);

  for (std::size_t node = 4; node < places.size(); node += 5) lose(NodeId{node});
  run(5);
  EXPECT_GT(builds_under_way(), 0);
}

TEST_F(Balancing, AShardThatIsOneLossFromStoppingWaitsForNothing) {
  // With five racks there are no spares.
  make_site(20, 5);
  for (Machine& machine : machines) machine = {.other_cores = 2, .is_troubled = true};
  builds_stall = true;

  lose(NodeId{3});
  run(60 + 8);

  EXPECT_GT(builds_under_way(), 20);
}

TEST_F(Balancing, TheClocksOfRepairBalanceAndQuarantineOutliveTheCoordinator) {
  make_site(10, 5);
  const auto run_under_many = [&](int seconds) {
    for (; seconds > 0; seconds -= 5) {
      run(5);
      change_coordinator();
    }
  };

  lose(NodeId{3});
  run_under_many(100);
  EXPECT_EQ(replicas_on(3), 0);

  away.clear();
  run_under_many(400);
  EXPECT_EQ(owned()[3], 8);

  machines[4].loop_delay = 40ms;
  run_under_many(120);
  EXPECT_TRUE(quarantined.contains(NodeId{4}));
  machines[4] = {};
  run_under_many(850);
  EXPECT_TRUE(quarantined.empty());
}

TEST_F(Balancing, NeitherBalanceNorRepairFillsASmallDisk) {
  make_site(4, 4);
  for (Machine& machine : machines) machine.disk_gib = 100;
  run(1);
  racks = 5;
  add_node();
  machines[4].disk_gib = 12;

  settle();
  EXPECT_THAT(replicas_on(4), AllOf(Ge(4), Le(6)));

  lose(NodeId{0});
  run(200);
  EXPECT_EQ(replicas_on(4), 10);
}

TEST_F(Balancing, NorDoTheyWithTheCopiesOfServers) {
  make_site(4, 4, true);
  for (Machine& machine : machines) machine.disk_gib = 400;
  const std::span volume_shards = std::span(shards).subspan(shard_count);
  for (store::ShardStatus& shard : volume_shards) shard.set_copy_bytes(40 * gib);
  run(1);
  racks = 5;
  add_node();
  machines[4].disk_gib = 150;
  settle();

  lose(NodeId{0});
  run(200);

  const auto has_it = [](const auto& shard) { return store::is_voter(shard.config(), NodeId{4}); };
  EXPECT_EQ(std::ranges::count_if(volume_shards, has_it), 2);
  EXPECT_EQ(builds_under_way(), 0);
}

TEST_F(Balancing, AMoveIsCalledOffIfItsNewcomerRunsOutOfRoom) {
  make_site(4, 4);
  for (Machine& machine : machines) machine.disk_gib = 100;
  run(1);
  racks = 5;
  add_node();
  machines[4].disk_gib = 100;
  while (replicas_on(4) < 10) run(1);
  builds_stall = true;
  run(1);
  ASSERT_EQ(builds_under_way(), 1);

  machines[4].disk_gib = replicas_on(4) + 1;
  run(2);

  EXPECT_EQ(builds_under_way(), 0);
}

TEST_F(Balancing, BusyServersAreSetApartWithTheirCopiesAndStayApartAfterARestart) {
  make_site(15, 5, true);
  use_everywhere(0.05, 0.03);
  const std::vector<std::size_t> busy{shard_count + 3, shard_count + 4, shard_count + 5};
  for (const std::size_t shard : busy) use(shard, 0, 0.5);
  const auto holders = [&] {
    std::set<std::uint64_t> nodes;
    for (const std::size_t shard : busy) {
      nodes.insert(shards[shard].config().members().begin(),
                   shards[shard].config().members().end());
    }
    return nodes.size();
  };
  ASSERT_LT(holders(), 10);

  settle();

  EXPECT_EQ(holders(), 12);
  EXPECT_LE(pauses, 2);
  restart({});
  EXPECT_EQ(run(300), 0);
}

}  // namespace
}  // namespace perdure::coordinator
