// The Steward over nodes that do at once whatever it proposes.
#include <gmock/gmock.h>

#include <random>

#include "coordinator/steward.h"

namespace perdure::coordinator {
namespace {

using ::testing::AllOf;
using ::testing::Each;
using ::testing::Ge;
using ::testing::Le;

constexpr std::uint64_t gib = 1 << 30;

store::Resources resources(double memory_gib, double cores) {
  store::Resources made;
  made.set_memory_bytes(static_cast<std::uint64_t>(memory_gib * gib));
  made.set_millicores(static_cast<std::uint32_t>(1000 * cores));
  return made;
}

/// What a node's figures follow from, beside its shards.
struct Machine {
  /// Its shards' uses are this many times what they would be elsewhere.
  double slowness = 1;
  /// What other tenants, the kernel and its replicas take.
  double other_cores = 0;
  Duration loop_delay = 100us;
  /// 0 if it is not reported. Each replica takes 1 GiB.
  std::uint64_t disk_gib = 0;
  bool is_troubled = false;
};

class Balancing : public ::testing::Test {
 protected:
  void make_site(std::size_t nodes, std::size_t rack_count, bool has_servers = false) {
    racks = rack_count;
    while (places.size() < nodes) add_node();
    shard_count = shards_per_node * nodes;
    for (const store::ShardConfig& config :
         place_shards(places, shard_count, has_servers ? nodes : 0)) {
      *shards.emplace_back().mutable_config() = config;
      shards.back().set_ballot(1);
      owners.emplace_back(config.members(0));
    }
  }

  void add_node(const store::Resources& size = resources(8, 2)) {
    const std::size_t node = places.size();
    places.push_back(
        {NodeId{node}, std::to_string(node), std::to_string(node % racks), std::to_string(node)});
    sizes.push_back(size);
    machines.emplace_back();
  }

  void use(std::size_t shard, double memory_gib, double cores) {
    *shards.at(shard).mutable_use() = resources(memory_gib, cores);
  }

  /// One survey a second. Returns how many changes and hand-overs were asked for.
  int run(int seconds) {
    int requests = 0;
    for (; seconds > 0; --seconds) {
      const auto advice = steward.advise(survey(), Terrain(places, {}), now += 1s, quarantined);
      quarantined = advice.quarantined;
      for (store::ShardStatus& shard : shards) {
        if (shard.changing() && !builds_stall) finish_change(shard);
      }
      for (const auto& [node, request] : advice.requests) {
        for (const store::ShardConfig& wanted : request.propose()) change(wanted);
        for (const auto& wish : request.hand_over()) hand_over(wish.shard(), NodeId{wish.heir()});
        requests += request.propose_size() + request.hand_over_size();
      }
    }
    return requests;
  }

  /// Runs until it has asked for nothing for longer than it ever waits.
  void settle() {
    for (int minutes = 0; run(65) > 0; ++minutes) ASSERT_LT(minutes, 30) << "it never rests";
  }

  void lose(NodeId node) {
    away.insert(node);
    for (std::size_t shard = 0; shard < shards.size(); ++shard) {
      if (owners[shard] == node) hand_over(shard, NodeId{shards[shard].config().members(1)});
    }
  }

  /// As in a restart of the site, after which each of these has gone to its successor.
  void restart(const std::set<std::size_t>& displaced) {
    steward = Steward({});
    for (std::size_t shard = 0; shard < shards.size(); ++shard) {
      shards[shard].set_former_owner(owners[shard].value());
      shards[shard].set_ballot(shards[shard].ballot() + 1);
      if (displaced.contains(shard)) owners[shard] = NodeId{shards[shard].config().members(1)};
    }
  }

  void change_coordinator() {
    const Notes notes = steward.notes(now);
    steward = Steward({});
    // Another machine's clock.
    steward.recall(notes, survey(), now += 1000h);
  }

  void use_everywhere(double memory_gib, double cores) {
    for (std::size_t shard = 0; shard < shards.size(); ++shard) use(shard, memory_gib, cores);
  }

  [[nodiscard]] int replicas_on(std::size_t node) const {
    return static_cast<int>(std::ranges::count_if(shards, [&](const store::ShardStatus& shard) {
      return store::takes_part(shard.config(), NodeId{node});
    }));
  }

  [[nodiscard]] int builds_under_way() const {
    return static_cast<int>(std::ranges::count_if(shards, &store::ShardStatus::changing));
  }

  /// The part of each node's cores that is wanted.
  [[nodiscard]] std::vector<double> loads() const {
    std::vector<double> loads = cores_used();
    for (std::size_t node = 0; node < loads.size(); ++node) {
      const Machine& machine = machines[node];
      loads[node] = (machine.slowness * loads[node] + machine.other_cores) * 1000 /
                    std::max(1U, sizes[node].millicores());
    }
    return loads;
  }

  /// By node, over the shards that it owns.
  std::vector<double> total(auto of_shard) const {
    std::vector<double> sums(places.size());
    for (std::size_t shard = 0; shard < shards.size(); ++shard) {
      sums[owners[shard].value()] += of_shard(shards[shard].use());
    }
    return sums;
  }
  std::vector<double> owned() const {
    return total([](const store::Resources&) { return 1; });
  }
  std::vector<double> gib_used() const {
    return total([](const store::Resources& use) { return 1.0 * use.memory_bytes() / gib; });
  }
  std::vector<double> cores_used() const {
    return total([](const store::Resources& use) { return use.millicores() / 1000.0; });
  }

  std::size_t racks = 0;
  std::vector<NodePlace> places;
  std::vector<store::Resources> sizes;
  std::vector<Machine> machines;
  std::size_t shard_count = 0;
  std::set<NodeId> away;
  store::Quarantine quarantined;
  /// Changes with a newcomer stay unfinished.
  bool builds_stall = false;
  std::vector<store::ShardStatus> shards;
  std::vector<NodeId> owners;
  int pauses = 0;
  Steward steward{{}};
  Instant now = Instant{} + 1h;

 private:
  Survey survey() const {
    NodeAdmin::Replies replies;
    const std::vector<double> taken = loads();
    for (const NodePlace& place : places) {
      const std::size_t node = place.id.value();
      const Machine& machine = machines[node];
      store::AdminReply& reply = *replies[place.id];
      *reply.mutable_size() = sizes[node];
      reply.mutable_cpu()->set_pool(node);
      reply.mutable_cpu()->set_millicores(sizes[node].millicores());
      reply.mutable_cpu()->set_taken_millicores(
          static_cast<std::uint32_t>(std::min(taken[node], 1.0) * sizes[node].millicores()));
      reply.mutable_delays()->set_loop_us(machine.loop_delay / 1us);
      reply.set_is_troubled(machine.is_troubled);
      if (machine.disk_gib == 0) continue;
      const std::uint64_t held_gib = replicas_on(node);
      EXPECT_LT(held_gib, machine.disk_gib) << "the disk of node " << node << " is full";
      reply.mutable_disk()->set_size_bytes(machine.disk_gib * gib);
      reply.mutable_disk()->set_held_bytes(held_gib * gib);
      reply.mutable_disk()->set_room_bytes((machine.disk_gib - held_gib) * gib);
      if (10 * held_gib > 9 * machine.disk_gib)
        reply.mutable_disk()->set_state(store::DiskStatus::LOW);
    }
    for (std::size_t shard = 0; shard < shards.size(); ++shard) {
      store::ShardStatus& status = *replies[owners[shard]]->add_shards() = shards[shard];
      status.set_owned(true);
      if (status.has_use()) {
        const double slowness = machines[owners[shard].value()].slowness;
        status.mutable_use()->set_millicores(
            static_cast<std::uint32_t>(slowness * status.use().millicores()));
      }
      for (const NodeId node : members_of(status.config())) {
        if (away.contains(node)) status.add_ailing(node.value());
      }
    }
    for (const NodeId node : away) replies[node] = fail(ETIMEDOUT, "no answer");
    return {replies, shard_count};
  }

  void change(const store::ShardConfig& wanted) {
    store::ShardStatus& shard = shards[wanted.shard()];
    *shard.mutable_config() = store::begin_change(shard.config(), wanted).value();
    shard.set_changing(std::ssize(store::participants(shard.config())) >
                       shard.config().members_size());
    if (!builds_stall || !shard.changing()) finish_change(shard);
  }

  void finish_change(store::ShardStatus& shard) {
    store::ShardConfig& config = *shard.mutable_config();
    while (!config.next().empty()) config = store::advance_change(config);
    shard.set_changing(false);
    std::set<std::size_t> used;
    for (const std::uint64_t node : config.members()) EXPECT_TRUE(used.insert(node % racks).second);
    if (!store::is_voter(config, owners[config.shard()])) {
      hand_over(config.shard(), NodeId{config.members(0)});
    }
  }

  void hand_over(std::size_t shard, NodeId heir) {
    owners[shard] = heir;
    shards[shard].set_ballot(shards[shard].ballot() + 1);
    ++pauses;
  }
};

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

  EXPECT_EQ(run(38), 0);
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

  EXPECT_THAT(loads(), Each(Le(0.85)));
  EXPECT_LE(pauses, 28 * 4);
  EXPECT_EQ(run(400), 0);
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

  machines[3].loop_delay = 8ms;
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
      machines[3].loop_delay = owned()[3] > 5 ? 8ms : 0ms;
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
  machines[3].loop_delay = 8ms;

  EXPECT_EQ(run(30), 0);
  run(15);

  EXPECT_EQ(owned()[3], 0);
}

TEST_F(Balancing, AMachineShedsNoMoreWhileItsShardsAreBeingCopied) {
  make_site(10, 5);
  use_everywhere(0.1, 0.05);
  for (Machine& machine : machines) machine.other_cores = 1.15;
  use(3, 0.1, 0.3);
  for (int count = 0; count < 8; ++count) add_node();
  builds_stall = true;

  // Balance has yet to begin.
  run(19);

  EXPECT_EQ(builds_under_way(), 1);
}

TEST_F(Balancing, ASiteThatIsFullEverywhereMovesNothingAndQuarantinesNone) {
  make_site(10, 5);
  use_everywhere(0.1, 0.1);
  for (Machine& machine : machines) machine.other_cores = 1;
  machines[3] = {.slowness = 2, .other_cores = 1, .loop_delay = 40ms};

  EXPECT_EQ(run(600), 0);
  EXPECT_TRUE(quarantined.empty());

  for (Machine& machine : machines) machine.other_cores = 0;
  run(60);
  EXPECT_TRUE(quarantined.contains(NodeId{3}));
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
