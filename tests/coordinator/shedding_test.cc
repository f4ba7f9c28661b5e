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

  std::minstd_rand random{4};
  /// The longest backlog that a host has had.
  double worst_s = 0;
};

TEST_F(Shedding, AHostThatLosesOverHalfItsTimeIsRelievedThoughAllOthersAreBusy) {
  make_full_site(30, 0.82);
  ASSERT_EQ(run_noisily(60), 0);

  rob(3, 0.55);
  run_noisily(60);

  EXPECT_LT(worst_s, 7);
  EXPECT_EQ(machines[6].backlog_s, 0);
  EXPECT_THAT(owned(), Each(Le(11)));
}

TEST_F(Shedding, AHostThatIsTooSlowEvenToFollowGivesUpReplicas) {
  make_full_site(60, 0.8);
  run_noisily(30);

  rob(3, 0.75);
  run_noisily(120);

  EXPECT_EQ(machines[6].backlog_s, 0);
  EXPECT_LT(replicas_on(6) + replicas_on(7), 40);
  EXPECT_EQ(run_noisily(200), 0);
}

// One slow member can be left behind, but two hold up the shard's commits and checkpoints.
TEST_F(Shedding, ItFirstGivesUpThoseOfShardsThatHaveAnotherSlowMember) {
  make_full_site(60, 0.55);
  run(30);
  const Nodes members = members_of(shards[20].config());
  const std::size_t worst = members[1].value() / 2;
  const std::size_t other = members[2].value() / 2;
  const auto shards_on_both = [&] {
    return std::ranges::count_if(shards, [&](const store::ShardStatus& shard) {
      return std::ranges::count_if(shard.config().members(), [&](std::uint64_t node) {
               return node / 2 == worst || node / 2 == other;
             }) == 2;
    });
  };
  ASSERT_GE(shards_on_both(), 8);

  rob(other, 0.3);
  rob(worst, 0.8);
  run(25);

  EXPECT_EQ(shards_on_both(), 0);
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

TEST_F(Shedding, ManyHostsWhoseStolenTimeComesAndGoesAreRelievedSideBySide) {
  make_full_site(300, 0.76);
  // The median host loses 6%, a tenth over 12%, and one in forty about half.
  std::lognormal_distribution usual(std::log(0.06), 0.5);
  std::uniform_real_distribution severe(0.4, 0.6);
  const auto draw = [&](std::size_t host) {
    rob(host, random() % 40 == 0 ? severe(random) : usual(random));
  };
  for (std::size_t host = 0; host < 150; ++host) draw(host);
  for (int second = 0; second < 150; ++second) {
    draw(random() % 150);
    run_noisily(1);
  }

  EXPECT_LT(worst_s, 9);
  EXPECT_LE(pauses, 220);
  EXPECT_THAT(owned(), Each(Le(11)));
}

TEST_F(Shedding, AShortSpellOfMildlyStolenTimeIsRiddenOut) {
  make_full_site(30, 0.8);
  run(30);

  rob(3, 0.33);
  EXPECT_EQ(run(7), 0);
  rob(3, 0);
  EXPECT_EQ(run(60), 0);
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

TEST_F(Shedding, AfterARestartOnlyARobbedHostSheds) {
  make_full_site(30, 0.7);
  run(30);

  restart({});
  machines[0].backlog_s = machines[1].backlog_s = 5;
  rob(3, 0.55);
  run(15);

  EXPECT_EQ(owned()[0] + owned()[1], 18);
  EXPECT_LE(owned()[6] + owned()[7], 8);
}

TEST_F(Shedding, OnABusySiteAHostThatKeepsItsPromisesRidesOutALongSpell) {
  make_full_site(30, 0.8);
  run(30);
  machines[6].backlog_borne_s = machines[7].backlog_borne_s = 100;

  rob(3, 0.4);
  EXPECT_EQ(run(25), 0);
  rob(3, 0);
  EXPECT_EQ(run(60), 0);
}

TEST_F(Shedding, AHostWhoseCheckpointsAreOnTimeShedsBeforeItsCallsTake30Seconds) {
  make_full_site(30, 0.8);
  run(30);
  machines[6].backlog_borne_s = machines[7].backlog_borne_s = 100;

  rob(3, 0.55);
  run_noisily(200);

  EXPECT_LT(worst_s, 25);
  EXPECT_EQ(machines[6].backlog_s, 0);
}

TEST_F(Shedding, AfterARestartARobbedHostKeepsItsProcessesUnlessItCannotBringThemBack) {
  make_full_site(30, 0.6);
  run(30);
  restart({});
  for (Machine& machine : machines) machine.backlog_borne_s = 100;
  machines[6].is_recovering = machines[7].is_recovering = true;

  rob(3, 0.65);
  rob(5, 0.65);
  run(10);

  const auto process_shards_on = [&](std::size_t host) {
    return std::ranges::count(std::span(owners).first(shard_count), host,
                              [](NodeId node) { return node.value() / 2; });
  };
  EXPECT_LE(process_shards_on(3), 8);
  EXPECT_EQ(process_shards_on(5), 16);
}

TEST_F(Shedding, AHostWhoseLoopsStayLateAsItResumesShedsThoughNoTimeIsStolen) {
  make_full_site(30, 0.6);
  run(30);
  restart({});
  for (const std::size_t node : {6, 7}) {
    machines[node] = {.loop_delay = 40ms, .backlog_s = 20, .is_recovering = true};
  }

  EXPECT_EQ(run(4), 0);
  run(5);

  EXPECT_LT(owned()[6] + owned()[7], 18);
}

/// The parameter says whether the site has just restarted.
class SuddenRobbery : public Shedding, public ::testing::WithParamInterface<bool> {};

TEST_P(SuddenRobbery, AHostWhoseLoopsAreLateIsRelievedBeforeItsCheckpointsAre) {
  make_full_site(60, 0.55);
  run(30);
  if (GetParam()) restart({});
  run(15);

  for (const std::size_t node : {6, 7}) {
    machines[node] = {.loop_delay = 20ms, .stolen = 0.72, .backlog_borne_s = 100, .idle_min = 0.22};
  }
  run(5);

  EXPECT_LT(loads()[6], 1.1);
}

INSTANTIATE_TEST_SUITE_P(Each, SuddenRobbery, ::testing::Bool());

TEST_F(Shedding, TheSitesLimitHoldsForManyRobbedHostsAndUnderNewCoordinators) {
  make_full_site(60, 0.6);
  run(30);

  for (std::size_t host = 0; host < 30; host += 3) rob(host, 0.7);
  for (int span = 0; span < 3; ++span) {
    run(5);
    change_coordinator();
  }

  // A burst of 32, and about one a second.
  EXPECT_GE(pauses, 32);
  EXPECT_LE(pauses, 32 + 17);
}

TEST_F(Shedding, ShedsThatAreRefusedDoNotUseUpTheSitesLimit) {
  make_full_site(30, 0.8);
  run(30);
  machines[6].refuses_requests = machines[7].refuses_requests = true;
  rob(3, 0.8);
  run(60);

  rob(5, 0.55);
  run(20);

  EXPECT_LE(owned()[10] + owned()[11], 4);
}

TEST_F(Shedding, NewCoordinatorsInMidShedMoveNoShardTwice) {
  make_full_site(30, 0.8);
  run(30);

  rob(3, 0.55);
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
