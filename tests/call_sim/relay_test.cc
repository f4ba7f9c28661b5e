// Calls go round a cut between two racks, and a rack that is dead is left alone.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "calls/relay.pb.h"
#include "tests/call_sim/caller.h"
#include "tests/control/memory_store.h"

namespace perdure::call_sim {
namespace {

using ::testing::IsEmpty;

/// Each rack has two nodes. The caller is in rack 0, and the server in rack 1.
class Site {
 public:
  explicit Site(std::uint64_t seed, std::size_t racks = 3) : world(seed), racks_(racks) {
    spdlog::set_level(spdlog::level::off);
    for (std::size_t i = 0; i < replica_count; ++i) {
      replicas.emplace_back(world, i, control).start();
    }
    server.habits.port = 0;
    server.start();
    std::vector<calls::Paths::Node> others;
    for (std::size_t i = 0; i < 2 * racks; ++i) {
      sim::Machine& machine = machines.emplace_back(world, fmt::format("node-{}", i));
      nodes.push_back(&machine.start<Caller>());
      if (i > 0) others.push_back({{machine.host(), 1}, std::to_string(i % racks)});
    }
    caller().paths().set_nodes("0", others);
    world.clock.run_for(8s + world.chance.between({}, 1s));
    call_for(1s);
  }
  ~Site() { server.crash(false); }

  [[nodiscard]] Caller& caller() { return *nodes[0]; }
  [[nodiscard]] bool is_relayed() { return caller().paths().relayed_hosts() > 0; }

  void call_for(Duration span) {
    for (const Instant end = world.clock.now() + span; world.clock.now() < end;) {
      caller().call();
      world.clock.run_for(50ms);
    }
  }

  /// Another server on the same host keeps answering meanwhile, on a link that it has long had.
  void call_beside_a_neighbour_for(Duration span) {
    for (const Instant end = world.clock.now() + span; world.clock.now() < end; call_for(50ms)) {
      caller().paths().to(server.machine.host()).on_heard(world.clock.now());
    }
  }

  /// Between racks 0 and 1.
  void cut(bool out = true, bool back = true) {
    for (const std::size_t near : {std::size_t{0}, racks_}) {
      for (const std::string& far :
           {server.machine.host(), machines[1].host(), machines[1 + racks_].host()}) {
        if (out) world.fabric.cut(machines[near].host(), far);
        if (back) world.fabric.cut(far, machines[near].host());
      }
    }
  }

  [[nodiscard]] std::size_t links_relayed() const {
    std::size_t links = 0;
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      if (machines[i].running()) links += nodes[i]->links_relayed();
    }
    return links;
  }

  sim::World world;
  Record record;
  testing::ControlData control;
  std::deque<NamesHost> replicas;
  ServerHost server{world, 0, server_name, record};
  std::deque<sim::Machine> machines;
  std::vector<Caller*> nodes;

 private:
  std::size_t racks_;
};

TEST(Relay, CallsGoRoundACutWithNoTimeoutAndReturnOnceItHasHealed) {
  for (int seed = 1; seed <= 36; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed, 3 + seed % 4);
    site.cut(seed % 3 != 0, seed % 3 != 1);
    site.call_for(2s);
    EXPECT_EQ(site.caller().waiting(), 0);
    site.call_for(10s);
    EXPECT_EQ(site.links_relayed(), 1);

    site.world.fabric.heal();
    site.call_for(5s);
    EXPECT_FALSE(site.is_relayed());
    EXPECT_EQ(site.links_relayed(), 0);
    EXPECT_EQ(site.caller().waiting(), 0);
    EXPECT_THAT(site.caller().timed_out, IsEmpty());
  }
}

TEST(Relay, SoTheyDoRoundAPathThatLosesOnlyLargePackets) {
  for (int seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed);
    const std::string& host = site.server.machine.host();
    seed % 2 == 0 ? site.world.fabric.narrow("node-0", host)
                  : site.world.fabric.narrow(host, "node-0");
    // Enough that their answers fill a packet too.
    for (int call = 0; call < 100; ++call) site.caller().call(server_name, std::string(100, 'a'));

    site.call_beside_a_neighbour_for(10s);
    EXPECT_EQ(site.caller().waiting(), 0);
    for (int step = 0; step < 200; ++step) {
      site.call_for(50ms);
      ASSERT_TRUE(site.is_relayed());
    }

    site.world.fabric.heal();
    site.call_for(7s);
    EXPECT_FALSE(site.is_relayed());
  }
}

TEST(Relay, SoTheyDoRoundAFirewallThatRefusesThem) {
  for (int seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed);
    site.world.fabric.refuse("node-0", site.server.machine.host());
    site.call_for(2s);
    EXPECT_EQ(site.caller().waiting(), 0);
    for (int step = 0; step < 200; ++step) {
      site.call_for(50ms);
      ASSERT_TRUE(site.is_relayed());
    }
    site.server.crash(false);
    site.server.start();
    site.call_for(2s);

    site.world.fabric.heal();
    site.call_for(5s);
    EXPECT_FALSE(site.is_relayed());
    EXPECT_THAT(site.caller().timed_out, IsEmpty());
  }
}

TEST(Relay, AndRoundOneThatLetsOldLinksGoOn) {
  for (int seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed);
    seed % 2 == 0 ? site.world.fabric.refuse("node-0", site.server.machine.host()) : site.cut();
    site.call_beside_a_neighbour_for(12s);
    EXPECT_TRUE(site.is_relayed());
    EXPECT_EQ(site.caller().waiting(), 0);

    site.world.fabric.heal();
    site.call_beside_a_neighbour_for(5s);
    EXPECT_FALSE(site.is_relayed());
  }
}

TEST(Relay, AServerThatIsPausedOrDeadDoesNotHaveItsNeighboursRelayed) {
  for (int seed = 1; seed <= 40; ++seed) {
    Site site(seed);
    seed % 4 == 0 ? site.server.crash(false) : site.server.machine.loop().pause(seed * 400ms);
    for (int step = 0; step < 400; ++step) {
      site.call_beside_a_neighbour_for(50ms);
      ASSERT_FALSE(site.is_relayed()) << seed;
    }
  }
}

TEST(Relay, AnotherTakesThePlaceOfOneThatIsLost) {
  for (int seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed, 5);
    site.cut();
    site.call_for(3s);
    for (std::size_t i = 1; i < site.nodes.size(); ++i) {
      if (site.nodes[i]->links_relayed() == 0) continue;
      seed % 2 == 0 ? site.machines[i].cut_power() : site.machines[i].kill();
    }
    site.call_for(20s);
    EXPECT_EQ(site.caller().waiting(), 0);
    EXPECT_EQ(site.links_relayed(), 1);
  }
}

TEST(Relay, AServerThatRestartsBehindACutIsReached) {
  Site site(1);
  site.cut();
  site.call_for(3s);
  site.server.crash(false);
  site.server.start();
  site.call_for(5s);
  EXPECT_EQ(site.caller().waiting(), 0);
  EXPECT_THAT(site.caller().timed_out, IsEmpty());
}

TEST(Relay, CallsToADeadServerTimeOutJustAsWithoutIt) {
  for (const bool power_cut : {false, true}) {
    for (const bool was_relayed : {false, true}) {
      Site site(1);
      if (was_relayed) site.cut();
      site.call_for(3s);
      site.server.crash(power_cut);
      site.call_for(40s);
      EXPECT_EQ(site.caller().timed_out.size(), 761);
      for (const auto& [made, ended] : site.caller().timed_out) EXPECT_EQ(ended - made, allowance);
    }
  }
}

TEST(Relay, AServerThatIsOnlyPausedIsNeverRelayed) {
  for (int seed = 1; seed <= 40; ++seed) {
    Site site(seed);
    site.server.machine.loop().pause(seed * 200ms);
    for (int step = 0; step < 200; ++step) {
      site.call_for(50ms);
      ASSERT_FALSE(site.is_relayed()) << seed;
    }
  }
}

TEST(Relay, GoesOnlyToAnAddressInItsOwnTable) {
  Site site(1);
  sim::Machine bystander(site.world, "bystander");
  struct Listener {
    explicit Listener(sim::Machine& machine)
        : port(machine.network().listen({machine.host(), 1}).value()),
          serving(port->serve(std::string(calls::service_name), [](auto) { ADD_FAILURE(); })) {}
    std::unique_ptr<io::Port> port;
    Hold serving;
  };
  bystander.start<Listener>();
  for (const char* name : {server_name, "unknown-0"}) {
    calls::RelayRequest request;
    request.set_server(name);
    request.set_address("bystander:1");
    bool is_closed = false;
    const auto link = site.machines[0].network().dial({"node-2", 1}, calls::relay_service);
    link->start({.on_close = [&](const Error&) { is_closed = true; }});
    link->send(request.SerializeAsString());
    link->send(calls::service_name);
    site.world.clock.run_for(1s);
    EXPECT_TRUE(is_closed);
  }
}

/// Stands for the channels to many servers, and counts the dials that their paths make.
class Doubter final : public io::Network {
 public:
  static constexpr int hosts = 30;
  static constexpr int servers_per_host = 7;

  explicit Doubter(sim::Machine& machine)
      : network_(machine.network()), tunnels_(network_), paths(machine.loop(), *this, tunnels_) {
    paths.set_nodes("0", {{{"relay-1", 1}, "1"}, {{"relay-2", 1}, "2"}});
  }

  void doubt_all() {
    for (int i = 0; i < hosts * servers_per_host; ++i) {
      const io::Address address{fmt::format("host-{}", i % hosts), static_cast<std::uint16_t>(i)};
      if (!paths.to(address.host).relay())
        paths.doubt({std::to_string(i), address}, calls::Paths::Owed::greeting);
    }
  }

  std::unique_ptr<io::Link> dial(const io::Address& to, std::string_view service) override {
    ++dials;
    return network_.dial(to, service);
  }
  Result<std::unique_ptr<io::Port>> listen(const io::Address& at) override {
    return network_.listen(at);
  }

 private:
  io::Network& network_;
  sim::Tunnels tunnels_;

 public:
  calls::Paths paths;
  int dials = 0;
};

/// A relay behind which every server answers, or none.
struct FakeRelay {
  FakeRelay(sim::Machine& machine, bool answers)
      : port(machine.network().listen({machine.host(), 1}).value()),
        serving(port->serve(std::string(calls::relay_service), [this, answers](auto link) {
          link->start({.on_message = [](std::string_view) {}, .on_close = [](const Error&) {}});
          if (answers) link->send({});
          links.push_back(std::move(link));
        })) {}

  std::unique_ptr<io::Port> port;
  Hold serving;
  std::vector<std::unique_ptr<io::Link>> links;
};

class SilentRack : public ::testing::Test {
 protected:
  void run(bool is_alive, int seconds) {
    spdlog::set_level(spdlog::level::off);
    world.fabric.isolate("relay-1");
    relay.start<FakeRelay>(is_alive);
    world.clock.run_for(1s);
    for (int i = 0; i < Doubter::hosts; ++i) world.fabric.isolate(fmt::format("host-{}", i));
    for (int second = 0; second < seconds; ++second) {
      doubter.doubt_all();
      world.clock.run_for(1s);
    }
  }

  sim::World world{1};
  sim::Machine relay{world, "relay-2"};
  sim::Machine node{world, "node-0"};
  Doubter& doubter = node.start<Doubter>();
};

TEST_F(SilentRack, ADeadOneCostsThreeDialsASecond) {
  run(false, 60);
  EXPECT_LE(doubter.dials, 3 * 60);
  EXPECT_EQ(doubter.paths.relayed_hosts(), 0);
}

TEST_F(SilentRack, EveryHostOfOneThatIsCutOffHasARelayWithinTwoSeconds) {
  run(true, 2);
  EXPECT_EQ(doubter.paths.relayed_hosts(), Doubter::hosts);
}

}  // namespace
}  // namespace perdure::call_sim
