// Shedding on a site that is nearly full, and whose hosts lose time to other tenants.
#include <random>

#include "tests/coordinator/model_site.h"

namespace perdure::coordinator {
namespace {

using ::testing::Each;
using ::testing::Le;

class Shedding : public Balancing {
 protected:
  /// Two nodes share a host of four cores. Replicas take two fifths of what is used.
  void make_full_site(std::size_t nodes, double load) {
    nodes_per_host = 2;
    replica_share = 0.25;
    keeps_backlogs = true;
    make_site(nodes, nodes < 60 ? 5 : 10, true);
    use_everywhere(0.1, load * 2 / 9 / (1 + 3 * replica_share));
  }

  void rob(std::size_t host, double stolen) {
    machines[2 * host].stolen = machines[2 * host + 1].stolen = stolen;
  }

  /// Each second every host's work varies by a few percent. Returns the requests.
  int run_noisily(int seconds) {
    std::normal_distribution noise(0.0, 0.06);
    int requests = 0;
    for (; seconds > 0; --seconds) {
      for (Machine& machine : machines) machine.slowness = 1 + noise(random);
      requests += run(1);
      for (const Machine& machine : machines) worst_s = std::max(worst_s, machine.backlog_s);
    }
    return requests;
  }

  [[nodiscard]] std::size_t fullest_node() const {
    const std::vector<double> counts = owned();
    return std::ranges::max_element(counts) - counts.begin();
  }

  [[nodiscard]] std::ptrdiff_t process_shards_on(NodeId node) const {
    return std::ranges::count(std::span(owners).first(shard_count), node);
  }

  std::minstd_rand random{4};
  /// The longest backlog that a host has had.
  double worst_s = 0;
};

TEST_F(Shedding, AHostThatLosesHalfItsTimeIsRelievedThoughAllOthersAreBusy) {
  make_full_site(30, 0.82);
  ASSERT_EQ(run_noisily(60), 0);

  rob(3, 0.5);
  run_noisily(60);

  EXPECT_LT(worst_s, 3);
  EXPECT_EQ(machines[6].backlog_s, 0);
  EXPECT_THAT(owned(), Each(Le(12)));
  EXPECT_EQ(builds, 0);
}

TEST_F(Shedding, AHostThatIsSlowThoughNoTimeIsStolenIsRelievedToo) {
  make_full_site(30, 0.82);
  run_noisily(30);

  machines[6].hidden_slowness = machines[7].hidden_slowness = 1.6;
  run_noisily(30);

  EXPECT_LT(worst_s, 3);
  EXPECT_EQ(machines[6].backlog_s, 0);
  EXPECT_GT(owned()[6] + owned()[7], 0);
}

TEST_F(Shedding, ASlowDiskOrLinkCountsToo) {
  make_full_site(30, 0.6);
  run(30);

  machines[6].disk_delay = 400ms;
  machines[10].link_delay = 400ms;
  run(15);

  EXPECT_EQ(owned()[6] + owned()[10], 0);
  EXPECT_EQ(pauses, 18);
}

TEST_F(Shedding, ADrowningNodeShedsAllAtOnceThoughItsStarvedShardsUseLittle) {
  make_full_site(30, 0.4);
  run(30);

  machines[6] = {.slowness = 0.3, .loop_delay = 400ms};
  run(2);

  EXPECT_EQ(owned()[6], 0);
}

TEST_F(Shedding, ADrowningNodeShedsShardsThatHaveYetToBeWeighed) {
  make_site(10, 5);
  restart({});

  machines[6] = {.loop_delay = 600ms, .is_recovering = true};
  run(3);

  EXPECT_EQ(owned()[6], 0);
}

TEST_F(Shedding, OneStallMovesNothing) {
  make_full_site(30, 0.82);
  run(30);

  for (const Duration stall : {300ms, 2000ms}) {
    machines[6].loop_delay = stall;
    machines[6].backlog_s = machines[7].backlog_s = 0.3;
    EXPECT_EQ(run(1), 0);
    machines[6].loop_delay = 0ms;
    EXPECT_EQ(run(10), 0);
  }
}

TEST_F(Shedding, AnEmptiedHostIsRefilledOneShardAtATimeThoughTheSiteIsNeverCalm) {
  make_full_site(30, 0.82);
  run(30);
  rob(3, 0.55);
  run(20);
  ASSERT_EQ(owned()[6] + owned()[7], 0);

  rob(3, 0);
  for (int second = 0; second < 120; ++second) {
    const int before = pauses;
    // As if it had been elected again.
    shards[1].set_ballot(shards[1].ballot() + 1);
    run(1);
    EXPECT_LE(pauses - before, second < 60 ? 2 : 1);
  }

  EXPECT_GE(owned()[6] + owned()[7], 12);
}

TEST_F(Shedding, EveryShardKeepsItsHomeSoThatARestartFindsTheSiteEven) {
  make_full_site(30, 0.82);
  const std::vector<NodeId> homes = owners;

  rob(3, 0.5);
  run(300);

  ASSERT_NE(owners, homes);
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    EXPECT_EQ(shards[shard].config().members(0), homes[shard].value());
  }
}

TEST_F(Shedding, ATakerThatCannotCarryAShardGivesItUpAgain) {
  make_full_site(30, 0.82);
  run(30);
  rob(3, 0.5);
  run(10);
  const auto taker = fullest_node();
  const std::size_t host = taker / 2;

  rob(host, 0.2);
  run(30);

  EXPECT_EQ(machines[taker].backlog_s, 0);
}

// One slow member can be left behind, but two hold up the shard's commits and checkpoints.
TEST_F(Shedding, OnlyTheShardsThatHaveTwoSlowMembersGetNewOnes) {
  make_full_site(60, 0.55);
  run(30);
  const Nodes members = members_of(shards[20].config());
  const std::size_t one = members[1].value() / 2;
  const std::size_t other = members[2].value() / 2;
  const auto shards_on_both = [&] {
    return std::ranges::count_if(shards, [&](const store::ShardStatus& shard) {
      return std::ranges::count_if(shard.config().members(), [&](std::uint64_t node) {
               return node / 2 == one || node / 2 == other;
             }) == 2;
    });
  };
  const auto held_up = shards_on_both();
  ASSERT_GE(held_up, 8);

  rob(one, 0.8);
  run(20);
  EXPECT_EQ(builds, 0);
  rob(other, 0.8);
  run(25);

  EXPECT_EQ(shards_on_both(), 0);
  EXPECT_EQ(builds, held_up);
}

TEST_F(Shedding, ARobbedHostsServersLeaveFirst) {
  make_full_site(30, 0.8);
  run(30);

  rob(3, 0.55);
  while (pauses == 0 && machines[6].backlog_s < 10) run(1);

  for (std::size_t shard = shard_count; shard < shards.size(); ++shard) {
    EXPECT_NE(owners[shard].value() / 2, 3);
  }
}

TEST_F(Shedding, ABusyServerLeavesARobbedHostThoughNoNodeHasMuchRoom) {
  make_full_site(30, 0.8);
  const std::size_t busy = shard_count;
  const std::size_t host = owners[busy].value() / 2;
  use(busy, 0, 0.4);
  builds_stall = true;
  run(15);

  rob(host, 0.55);
  run(10);

  EXPECT_NE(owners[busy].value() / 2, host);
}

TEST_F(Shedding, TheNodeOfAVeryBusyServerGivesItsProcessesNewHomes) {
  make_full_site(60, 0.8);
  const NodeId node = owners[shard_count];
  use(shard_count, 0.1, 0.7);

  run_noisily(60);

  EXPECT_EQ(owners[shard_count], node);
  EXPECT_LE(process_shards_on(node), 2);
  restart({});
  run_noisily(400);
  EXPECT_LE(process_shards_on(owners[shard_count]), 2);
  EXPECT_EQ(run_noisily(200), 0);
}

TEST_F(Shedding, OnAnIdleSiteItKeepsThem) {
  make_full_site(60, 0.2);
  use(shard_count, 0.1, 0.5);

  EXPECT_EQ(run_noisily(100), 0);
}

TEST_F(Shedding, AHostThatLacksOnlyALittleGivesUpOnlyALittle) {
  make_full_site(30, 0.8);
  run(30);

  rob(3, 0.23);
  run(300);

  EXPECT_EQ(machines[6].backlog_s, 0);
  EXPECT_LE(pauses, 6);
}

TEST_F(Shedding, HostsThatAreBusyButKeepUpMoveNothing) {
  make_full_site(60, 0.78);
  for (std::size_t host = 0; host < 30; ++host) rob(host, 0.004 * static_cast<double>(host));

  EXPECT_EQ(run_noisily(300), 0);
}

TEST_F(Shedding, AFleetsStartMovesNothingThoughSomeHostsFinishLongBeforeOthers) {
  make_full_site(30, 0.6);
  keeps_backlogs = false;
  for (Machine& machine : machines) machine = {.other_cores = 1, .is_starting = true};

  for (std::size_t node = 0; node < machines.size(); ++node) {
    machines[node] = {};
    EXPECT_EQ(run(2), 0);
  }
  EXPECT_EQ(run(60), 0);
}

TEST_F(Shedding, AShardDoesNotGoStraightBackToANodeThatGaveItUp) {
  make_full_site(30, 0.6);
  run(30);
  const NodeId home = owners[0];
  const NodeId heir{shards[0].config().members(1)};

  owners[0] = heir;
  shards[0].set_former_owner(home.value());
  shards[0].set_inherited(true);
  shards[0].set_ballot(2);
  run(5);
  rob(heir.value() / 2, 0.55);

  for (int second = 0; second < 110; ++second) {
    run(1);
    ASSERT_NE(owners[0], home);
  }
}

TEST_F(Shedding, AfterARestartAHostThatCatchesUpKeepsItsShardsAndOneThatCannotSheds) {
  make_full_site(30, 0.7);
  run(30);

  restart({});
  machines[0].backlog_s = machines[1].backlog_s = 1.5;
  rob(3, 0.55);
  run(10);

  EXPECT_EQ(owned()[0] + owned()[1], 18);
  EXPECT_LE(owned()[6] + owned()[7], 8);
}

/// The parameter says whether the site has just restarted.
class SuddenRobbery : public Shedding, public ::testing::WithParamInterface<bool> {};

TEST_P(SuddenRobbery, AHostIsRelievedBeforeItsCheckpointsAreLate) {
  make_full_site(60, 0.55);
  moves_take_time = true;
  run(30);
  if (GetParam()) restart({});
  run(15);

  rob(3, 0.72);
  run_noisily(8);

  EXPECT_LT(loads()[6], 1.1);
  EXPECT_LT(worst_s, 4);
}

INSTANTIATE_TEST_SUITE_P(Each, SuddenRobbery, ::testing::Bool());

TEST_F(Shedding, AnHeirThatNeverCatchesUpIsPassedOver) {
  make_full_site(30, 0.6);
  moves_take_time = true;
  run(30);
  const NodeId giver = owners[0];
  const NodeId partner{shards[0].config().members(2)};
  machines[partner.value()] = {.luck = 0.1, .gives_moves_up = true};

  machines[giver.value()].disk_delay = 2s;
  run(15);

  EXPECT_EQ(owned()[giver.value()], 0);
}

TEST_F(Shedding, ANewCoordinatorRemembersWhoGaveAShardUp) {
  make_full_site(30, 0.6);
  run(30);
  const NodeId home = owners[0];
  owners[0] = NodeId{shards[0].config().members(1)};
  shards[0].set_former_owner(home.value());
  shards[0].set_inherited(true);
  shards[0].set_ballot(2);
  run(5);

  change_coordinator();

  EXPECT_EQ(run(110), 0);
  EXPECT_EQ(run(10), 1);
}

TEST_F(Shedding, NewCoordinatorsInMidShedMoveNoShardTwice) {
  make_full_site(30, 0.8);
  run(30);

  rob(3, 0.5);
  for (int span = 0; span < 20; ++span) {
    run(6);
    change_coordinator();
  }

  EXPECT_EQ(machines[6].backlog_s, 0);
  for (const store::ShardStatus& shard : shards) EXPECT_LE(shard.ballot(), 2);
}

TEST_F(Shedding, AShardIsNotHandedBackToARobbedHome) {
  make_full_site(30, 0.5);
  run(30);
  std::set<std::size_t> displaced;
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    if (owners[shard].value() / 2 == 3) displaced.insert(shard);
  }

  rob(3, 0.6);
  restart(displaced);
  run(110);

  EXPECT_EQ(pauses, 0);
}

/// The model itself checks the rack rule, and that no disk is filled.
class SheddingAmidFaults : public Shedding, public ::testing::WithParamInterface<int> {
 protected:
  [[nodiscard]] bool may_run(NodeId node) const {
    return !away.contains(node) && !drained.contains(node) && !retired.contains(node) &&
           !quarantined_before.contains(node);
  }

  void check(const store::ShardConfig& wanted) const {
    const Nodes present = members_of(shards[wanted.shard()].config());
    const Nodes members = members_of(wanted);
    if (std::ranges::is_permutation(present, members)) return;
    ASSERT_EQ(members.size(), present.size());
    const auto is_out = [&](NodeId node) { return away.contains(node); };
    for (const NodeId leaver : present) {
      if (std::ranges::count(members, leaver) > 0 || !may_run(leaver)) continue;
      SCOPED_TRACE(fmt::format("node-{} leaves shard {}", leaver.value(), wanted.shard()));
      EXPECT_TRUE(std::ranges::none_of(members, is_out));
      for (const NodeId node : members) {
        EXPECT_TRUE(std::ranges::count(present, node) > 0 || may_run(node)) << node.value();
      }
    }
  }

  /// As the node itself would.
  void vacate(NodeId node) {
    for (std::size_t shard = 0; shard < shards.size(); ++shard) {
      if (owners[shard] != node) continue;
      const Nodes members = members_of(shards[shard].config());
      owners[shard] = *std::ranges::find_if(members, [&](NodeId one) { return may_run(one); });
      shards[shard].set_ballot(shards[shard].ballot() + 1);
    }
  }

  void strike() {
    const NodeId node{random() % places.size()};
    const auto put_out = [&](std::set<NodeId>& nodes) {
      nodes = {node};
      vacate(node);
    };
    switch (random() % 12) {
      case 0:
        return put_out(away);
      case 1:
        return put_out(drained);
      case 2:
        return retired.empty() ? put_out(retired) : change_coordinator();
      case 3:
        builds_stall = !builds_stall;
        return;
      case 4:
        machines[node.value()].disk_gib = replicas_on(node.value()) + 3;
        return;
      case 5:
        machines[node.value()].loop_delay = quarantined.empty() ? 40ms : 100us;
        return;
      case 6:
      case 7:
        return rob(node.value() / 2, 0.6);
      default:
        return rob(node.value() / 2, 0);
    }
  }

  store::Quarantine quarantined_before;
};

TEST_P(SheddingAmidFaults, GivesNothingToANodeThatIsOutOfServiceAndComesToRest) {
  random.seed(GetParam());
  make_full_site(30, GetParam() % 2 == 0 ? 0.5 : 0.7);
  for (Machine& machine : machines) machine.disk_gib = 200;
  int requests = 0;
  on_request = [&](const store::AdminRequest& request) {
    ++requests;
    for (const store::ShardConfig& wanted : request.propose()) check(wanted);
    for (const auto& wish : request.hand_over()) EXPECT_TRUE(may_run(NodeId{wish.heir()}));
  };

  for (int second = 0; second < 300 && !HasFailure(); ++second) {
    if (second % 5 == 0) strike();
    quarantined_before = quarantined;
    run_noisily(1);
  }
  EXPECT_GT(requests, 0);

  on_request = [](const auto&) {};
  away = drained = {};
  builds_stall = false;
  std::ranges::fill(machines, Machine{});
  settle();
  for (const NodeId node : retired) EXPECT_EQ(replicas_on(node.value()), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SheddingAmidFaults, ::testing::Range(1, 9));

}  // namespace
}  // namespace perdure::coordinator
