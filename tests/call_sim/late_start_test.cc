// Whatever keeps calls from a server that has started, none times out. Those to a dead one do.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "names/beacon.h"
#include "tests/call_sim/caller.h"
#include "tests/control/memory_store.h"

namespace perdure::call_sim {
namespace {

class Site {
 public:
  struct NodeHost {
    NodeHost(sim::World& world, const std::string& host) : machine(world, host) {}

    sim::Machine machine;
    std::vector<names::Entry> table;
    Caller* caller = nullptr;
  };

  /// Only the first `callers` nodes call.
  Site(std::uint64_t seed, std::size_t node_count, std::size_t callers)
      : world(seed), callers_(callers) {
    spdlog::set_level(spdlog::level::off);
    for (std::size_t i = 0; i < replica_count; ++i) {
      replicas.emplace_back(world, i, control).start();
    }
    server.habits = {.nodes = {}, .port = 0};
    for (std::size_t i = 0; i < node_count; ++i) {
      server.habits.nodes.push_back({fmt::format("node-{}", i), 1});
      nodes.emplace_back(world, server.habits.nodes.back().host);
    }
    for (std::size_t i = 0; i < node_count; ++i) start_node(i);
    start_server();
    run_for(8s + world.chance.between({}, 1s));
  }
  ~Site() { server.crash(false); }

  [[nodiscard]] Instant now() const { return world.clock.now(); }

  void start_node(std::size_t number) {
    std::vector<io::Address> ring = server.habits.nodes;
    std::ranges::rotate(ring, ring.begin() + static_cast<std::ptrdiff_t>(number));
    nodes[number].caller = &nodes[number].machine.start<Caller>(ring, &nodes[number].table);
  }
  void start_server() {
    server.start();
    changed_at_ = now();
  }
  void crash_server(bool power_cut) {
    if (server.machine.running()) changed_at_ = now();
    server.crash(power_cut);
  }
  void replicate_server() {
    crash_server(false);
    server.habits.is_replicated = true;
    start_server();
    run_for(8s);
  }
  /// While the site `lacks_shards`, as when machines are late, no start of the server is logged.
  void restart_replica(NamesHost& replica, bool lacks_shards) {
    replica.machine.kill();
    server.habits.lacks_shard = lacks_shards;
    replica.start();
  }

  /// Calls go on, and each timeout is judged.
  void run_for(Duration span) {
    for (const Instant end = now() + span; now() < end;) {
      for (NodeHost& node : nodes | std::views::take(callers_)) {
        if (node.machine.running()) node.caller->call();
      }
      if (is_said_down) nodes.back().caller->name_table().signal(server_name, names::Signal::DOWN);
      world.clock.run_for(std::min<Duration>(200ms, end - now()));
      for (NodeHost& node : nodes | std::views::take(callers_)) {
        if (node.machine.running()) judge(*node.caller);
      }
    }
  }

  void expect_all_answered() {
    run_for(30s);
    for (NodeHost& node : nodes) {
      if (!node.machine.running()) continue;
      EXPECT_EQ(node.caller->waiting(), 0) << node.machine.host();
    }
  }
  void expect_right_timeouts() const {
    EXPECT_EQ(false_timeouts, 0);
    EXPECT_EQ(missing_timeouts, 0);
  }

  sim::World world;
  Record record;
  testing::ControlData control;
  std::deque<NamesHost> replicas;
  ServerHost server{world, 0, server_name, record};
  std::deque<NodeHost> nodes;
  /// The last node says so, as the owner of the server's shard would.
  bool is_said_down = false;
  /// As in the lab's check of P12.
  Duration lateness_max = 5s;
  int true_timeouts = 0;
  int false_timeouts = 0;
  int missing_timeouts = 0;

 private:
  void judge(Caller& caller) {
    const bool is_up = server.machine.running();
    for (const auto& [made, ended] : std::exchange(caller.timed_out, {})) {
      ++(is_up && ended - changed_at_ >= allowance ? false_timeouts : true_timeouts);
    }
    const Instant since = std::max(changed_at_, caller.waits_since());
    if (!is_up && since < now() - allowance - lateness_max) ++missing_timeouts;
  }

  std::size_t callers_;
  /// When the server last started or stopped.
  Instant changed_at_;
};

TEST(LateStart, NoCallTimesOutWhileItsServerFailsOverButTheyDoIfItNeverDoes) {
  for (int seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed, 4, 4);
    site.replicate_server();

    site.crash_server(seed % 2 == 0);
    site.run_for(allowance + 2s);
    site.start_server();
    site.expect_all_answered();
    EXPECT_EQ(site.true_timeouts, 0);

    site.crash_server(seed % 2 == 0);
    site.is_said_down = true;
    site.run_for(20s);
    EXPECT_GT(site.true_timeouts, 0);
    site.expect_right_timeouts();
  }
}

TEST(LateStart, NorDoesOneInASlowFailover) {
  for (const bool power_cut : {false, true}) {
    Site site(1, 4, 4);
    site.replicate_server();
    site.crash_server(power_cut);
    site.run_for(29s);
    site.start_server();
    site.expect_all_answered();
    EXPECT_EQ(site.true_timeouts + site.false_timeouts, 0);
  }
}

TEST(LateStart, ASlowRestoreIsNotTakenForADeadServer) {
  Site site(1, 4, 4);
  site.replicate_server();
  site.crash_server(false);
  for (std::size_t node = 0; node < 4; ++node) site.nodes[node].machine.cut_power();
  for (std::size_t node = 0; node < 4; ++node) site.start_node(node);

  // Its shard is slow to elect an owner, whose signals then come late.
  for (int times = 0; times < 4; ++times) {
    site.run_for(25s);
    site.nodes[0].caller->name_table().signal(server_name, names::Signal::STARTING);
  }
  site.start_server();

  site.expect_all_answered();
  EXPECT_EQ(site.true_timeouts + site.false_timeouts, 0);
}

TEST(LateStart, AFailoverNeedsNoNameServiceButARestartOfTheSiteDoes) {
  Site site(1, 12, 12);
  site.replicate_server();
  for (NamesHost& replica : site.replicas) replica.machine.cut_power();
  site.nodes[3].machine.kill();
  site.start_node(3);

  site.crash_server(true);
  site.start_server();
  site.run_for(5s);
  for (auto& node : site.nodes) EXPECT_EQ(node.caller->waiting(), 0) << node.machine.host();

  site.crash_server(true);
  for (auto& node : site.nodes) node.machine.cut_power();
  for (std::size_t node = 0; node < 12; ++node) site.start_node(node);
  site.start_server();
  site.run_for(10s);
  for (auto& node : site.nodes) EXPECT_EQ(node.caller->waiting(), 50) << node.machine.host();

  for (NamesHost& replica : site.replicas) replica.start();
  site.expect_all_answered();
  EXPECT_EQ(site.true_timeouts + site.false_timeouts, 0);
}

void restart_nodes(Site& site, std::size_t count) {
  for (auto& node : site.nodes) node.machine.cut_power();
  for (std::size_t node = 0; node < count; ++node) site.start_node(node);
}

TEST(LateStart, ARestartOfTheSiteSignalsNothing) {
  for (const Duration names_late_by : {0s, 5s}) {
    Site site(1, 12, 12);
    site.replicate_server();
    site.crash_server(true);
    for (NamesHost& replica : site.replicas) replica.machine.cut_power();
    restart_nodes(site, 12);
    site.start_server();
    site.run_for(names_late_by);
    for (NamesHost& replica : site.replicas) replica.start();
    site.expect_all_answered();

    const auto has_heard = [](const Site::NodeHost& node) {
      return node.caller->name_table().starting(server_name, 0).has_value();
    };
    // With no replica in touch, it tries a few nodes, and they keep it to themselves.
    EXPECT_EQ(std::ranges::count_if(site.nodes, has_heard), names_late_by == 0s ? 0 : 4);
    EXPECT_EQ(site.true_timeouts + site.false_timeouts, 0);
  }
}

TEST(LateStart, NoCallToAReplicatedServerTimesOutHoweverLateItsAdmission) {
  // Three nodes are too few to trust their own tables, so they do not know what they call.
  for (const std::size_t nodes_on : {3, 9}) {
    for (const bool are_names_on : {false, true}) {
      SCOPED_TRACE(fmt::format("{} nodes, names {}", nodes_on, are_names_on));
      Site site(1, 9, 9);
      site.replicate_server();
      site.crash_server(true);
      for (NamesHost& replica : site.replicas) {
        are_names_on ? site.restart_replica(replica, true) : replica.machine.cut_power();
      }
      restart_nodes(site, nodes_on);
      site.start_server();
      site.run_for(100s);
      for (NamesHost& replica : site.replicas) site.restart_replica(replica, false);
      site.expect_all_answered();
      EXPECT_EQ(site.true_timeouts + site.false_timeouts, 0);
    }
  }
}

TEST(LateStart, NodesThatHaveJustStartedPassOnSignalsForCallersWhoseWaitIsUsedUp) {
  for (int seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed, 24, 1);
    site.replicate_server();
    site.crash_server(true);
    for (NamesHost& replica : site.replicas) {
      seed % 2 == 0 ? site.restart_replica(replica, true) : replica.machine.cut_power();
    }
    for (auto& node : site.nodes | std::views::drop(1)) node.machine.cut_power();
    site.run_for(40s + site.world.chance.between({}, 4s));
    ASSERT_GT(site.true_timeouts, 0);

    for (std::size_t node = 1; node < site.nodes.size(); ++node) site.start_node(node);
    site.start_server();
    site.run_for(25s);

    EXPECT_EQ(site.false_timeouts, 0);
  }
}

TEST(LateStart, NodesFindAReplicatedServerWhoseAdmissionNoReplicaLivedToTell) {
  for (const bool power_cut : {false, true}) {
    Site site(1, 12, 12);
    site.replicate_server();
    for (NamesHost& replica : site.replicas) {
      for (auto& node : site.nodes)
        site.world.fabric.cut(replica.machine.host(), node.machine.host());
    }
    site.crash_server(false);
    restart_nodes(site, 12);
    site.start_server();
    site.run_for(100ms);
    for (NamesHost& each : site.replicas)
      power_cut ? each.machine.cut_power() : each.machine.kill();
    site.run_for(6s);
    for (auto& node : site.nodes) EXPECT_EQ(node.caller->waiting(), 0) << node.machine.host();
    EXPECT_EQ(site.true_timeouts + site.false_timeouts, 0);
  }
}

TEST(LateStart, NoCallTimesOutWhileItsServerWaitsForShards) {
  for (int seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed, 4, 4);
    for (NamesHost& replica : site.replicas) site.restart_replica(replica, true);
    site.crash_server(seed % 2 == 0);
    site.run_for(seed * 700ms);
    site.start_server();
    site.run_for(20s);
    EXPECT_GT(site.nodes[0].caller->waiting(), 90);
    for (NamesHost& replica : site.replicas) site.restart_replica(replica, false);
    site.expect_all_answered();
    site.expect_right_timeouts();
  }
}

TEST(LateStart, CallsTimeOutOnceAServerHasDiedWhileItWaited) {
  for (const bool power_cut : {false, true}) {
    Site site(1, 4, 4);
    for (NamesHost& replica : site.replicas) site.restart_replica(replica, true);
    site.crash_server(false);
    site.start_server();
    site.run_for(10s);
    EXPECT_EQ(site.true_timeouts, 0);
    site.crash_server(power_cut);
    site.run_for(10s);
    EXPECT_GT(site.true_timeouts, 200);
    site.expect_right_timeouts();
  }
}

TEST(LateStart, ACallThatHasWaitedLongIsNotChargedForAnAbsentNameService) {
  for (int seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed, 4, 4);
    for (NamesHost& replica : site.replicas) replica.machine.cut_power();
    site.crash_server(seed % 2 == 0);
    site.run_for(8s);
    site.start_server();
    site.run_for(10s);
    site.expect_right_timeouts();
  }
}

TEST(LateStart, NodesFindAServerWhoseAdmissionNoReplicaLivedToTell) {
  Site site(1, 12, 12);
  for (NamesHost& replica : site.replicas) {
    for (auto& node : site.nodes)
      site.world.fabric.cut(replica.machine.host(), node.machine.host());
  }
  site.crash_server(false);
  site.start_server();
  site.run_for(100ms);
  for (NamesHost& replica : site.replicas) replica.machine.cut_power();
  site.expect_all_answered();
  site.expect_right_timeouts();
}

/// A server that was frozen just after its admission, and signals that when it wakes.
struct Sleeper {
  Sleeper(sim::Machine& machine, const std::vector<io::Address>& nodes, const names::Entry& entry)
      : beacon(machine.loop(), machine.network(), nodes, entry.name(), entry.position().nonce()) {
    beacon.on_admitted(entry);
  }

  names::Beacon beacon;
};

TEST(LateStart, NodesTakeAServersWordOnlyForALaterIncarnationOfTheBoundVolume) {
  struct Claim {
    std::uint64_t incarnation;
    bool is_of_bound_volume;
    bool is_taken;
  };
  for (const auto& [incarnation, is_of_bound_volume, is_taken] :
       {Claim{1, true, false}, {2, true, false}, {3, false, false}, {3, true, true}}) {
    SCOPED_TRACE(fmt::format("{}, {}", incarnation, is_of_bound_volume));
    Site site(1, 4, 4);
    site.crash_server(false);
    site.start_server();
    site.run_for(8s);
    names::Entry entry = site.nodes[0].table.at(0);
    ASSERT_EQ(entry.position().incarnation(), 2);
    for (NamesHost& replica : site.replicas) replica.machine.cut_power();

    entry.set_address("sleeper:1");
    entry.mutable_position()->set_incarnation(incarnation);
    entry.mutable_position()->set_nonce(UINT64_MAX);
    if (!is_of_bound_volume) entry.mutable_volume()->back() ^= 1;
    sim::Machine sleeper(site.world, "sleeper");
    sleeper.start<Sleeper>(site.server.habits.nodes, entry);
    site.run_for(8s);

    for (Site::NodeHost& node : site.nodes) {
      EXPECT_EQ(node.caller->client().state_of(server_name).address == "sleeper:1", is_taken);
    }
  }
}

TEST(LateStart, SignalsReachEveryNodeOfALargeSiteRoundItsDarkMachines) {
  Site site(1, 100, 100);
  for (NamesHost& replica : site.replicas) site.restart_replica(replica, true);
  for (auto& node : site.nodes) {
    if (site.world.chance.percent(30)) node.machine.cut_power();
  }
  site.crash_server(true);
  site.start_server();
  site.run_for(8s);
  site.expect_right_timeouts();
}

/// Most nodes stay up, since no process would run otherwise.
void strike_at_random(Site& site) {
  sim::Chance& chance = site.world.chance;
  const bool power_cut = chance.percent(50);
  const std::size_t node = chance.below(4);
  const bool are_all = chance.percent(50);
  const std::size_t first = are_all ? 0 : chance.below(replica_count);
  auto replicas = site.replicas | std::views::drop(first) | std::views::take(are_all ? 3 : 1);
  switch (chance.below(7)) {
    case 0:
      for (NamesHost& each : replicas) power_cut ? each.machine.cut_power() : each.machine.kill();
      return;
    case 1:
      for (NamesHost& each : replicas) site.restart_replica(each, power_cut);
      return;
    case 2:
      for (NamesHost& each : replicas) {
        if (each.machine.running()) each.machine.loop().pause(chance.between({}, 10s));
      }
      return;
    case 3:
      site.control.available = !site.control.available;
      return;
    case 4:
      if (!site.nodes[node].machine.running()) return site.start_node(node);
      return power_cut ? site.nodes[node].machine.cut_power() : site.nodes[node].machine.kill();
    default:
      if (!site.server.machine.running()) return site.start_server();
      site.crash_server(power_cut);
      if (are_all) site.start_server();
  }
}

TEST(LateStart, NoCallToARunningReplicatedServerTimesOutUnderRandomFaults) {
  for (int seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed, 12, 5);
    site.replicate_server();
    for (int step = 0; step < 30; ++step) {
      strike_at_random(site);
      if (!site.server.machine.running() && site.world.chance.percent(50)) site.start_server();
      site.run_for(site.world.chance.between({}, site.world.chance.percent(30) ? 20ms : 4s));
    }
    site.control.available = true;
    for (NamesHost& replica : site.replicas) site.restart_replica(replica, false);
    if (!site.server.machine.running()) site.start_server();
    site.expect_all_answered();
    EXPECT_EQ(site.false_timeouts, 0);
  }
}

TEST(LateStart, OnlyCallsToADeadServerTimeOutUnderRandomFaults) {
  int true_timeouts = 0;
  for (int seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed, 12, 5);
    // A replica that wakes or returns may announce a start that has died since. The count then
    // starts over, with the grace of a first dial.
    site.lateness_max += allowance + 3s;
    for (int step = 0; step < 30; ++step) {
      strike_at_random(site);
      site.run_for(site.world.chance.between({}, site.world.chance.percent(30) ? 20ms : 4s));
    }
    site.control.available = true;
    for (NamesHost& replica : site.replicas) site.restart_replica(replica, false);
    if (!site.server.machine.running()) site.start_server();
    site.expect_all_answered();
    site.expect_right_timeouts();
    true_timeouts += site.true_timeouts;
  }
  EXPECT_GT(true_timeouts, 1000);
}

}  // namespace
}  // namespace perdure::call_sim
