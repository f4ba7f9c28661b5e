// A call times out if its server is down, and not if a live one only cannot be found.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "tests/call_sim/caller.h"
#include "tests/call_sim/services.h"
#include "tests/control/memory_store.h"

namespace perdure::call_sim {
namespace {

enum class Absence : std::uint8_t { killed, unpowered, frozen };

class Site {
 public:
  explicit Site(std::uint64_t seed) : world(seed) {
    spdlog::set_level(spdlog::level::off);
    for (std::size_t i = 0; i < replica_count; ++i) {
      replicas.emplace_back(world, i, control).start();
    }
    server.start();
    caller = &node.start<Caller>();
    world.clock.run_for(5s + world.chance.between({}, 1s));
    call_for(1s);
  }
  ~Site() { server.crash(false); }

  [[nodiscard]] Instant now() const { return world.clock.now(); }

  void call_for(Duration span) {
    for (const Instant end = now() + span; now() < end;) {
      caller->call();
      world.clock.run_for(std::min<Duration>(100ms, end - now()));
    }
  }

  /// Calls go on meanwhile, and `meanwhile` runs at its start.
  void keep_names_away(Absence how, Duration span, const std::function<void()>& meanwhile) {
    const Instant end = now() + span;
    for (NamesHost& replica : replicas) {
      if (how == Absence::killed) replica.machine.kill();
      if (how == Absence::unpowered) replica.machine.cut_power();
      if (how == Absence::frozen) replica.machine.loop().pause(span);
    }
    meanwhile();
    call_for(end - now());
    for (NamesHost& replica : replicas) {
      if (!replica.machine.running()) replica.start();
    }
  }

  /// Of the calls that were made at `from` or later.
  [[nodiscard]] std::size_t timeouts_since(Instant from) const {
    return std::ranges::count_if(caller->timed_out,
                                 [&](const auto& call) { return call.first >= from; });
  }

  void expect_all_answered() {
    call_for(10s);
    EXPECT_EQ(caller->waiting(), 0);
  }

  sim::World world;
  Record record;
  testing::ControlData control;
  std::deque<NamesHost> replicas;
  ServerHost server{world, 0, server_name, record};
  sim::Machine node{world, "node-0"};
  Caller* caller = nullptr;
};

class NamesAway : public ::testing::TestWithParam<Absence> {};

TEST_P(NamesAway, NoCallTimesOutOnAServerThatHasRestarted) {
  for (int seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed);
    Instant launched;
    site.keep_names_away(GetParam(), 1500ms + seed * 60ms, [&] {
      site.call_for(site.world.chance.between({}, 1s));
      site.server.crash(seed % 2 == 0);
      site.server.start();
      launched = site.now();
    });
    site.expect_all_answered();
    EXPECT_EQ(site.timeouts_since(launched), 0);
  }
}

TEST_P(NamesAway, EveryCallTimesOutOnAServerThatIsDown) {
  for (const bool power_cut : {false, true}) {
    for (const bool had_restarted : {false, true}) {
      Site site(1);
      Instant lost;
      site.keep_names_away(GetParam(), 40s, [&] {
        if (had_restarted) {
          site.server.crash(false);
          site.server.start();
          site.call_for(10s);
        }
        site.server.crash(power_cut);
        lost = site.now();
      });
      const std::size_t calls = site.caller->waiting();
      site.world.clock.run_for(allowance + 4100ms);
      EXPECT_EQ(site.caller->timed_out.size(), calls);
      for (const auto& [made, ended] : site.caller->timed_out) {
        EXPECT_LE(ended - std::max(made, lost), allowance + 4100ms);
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, NamesAway,
                         ::testing::Values(Absence::killed, Absence::unpowered, Absence::frozen));

TEST(NamesFrozen, ButForOneNoCallTimesOutOnAServerThatHasRestarted) {
  for (int seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed);
    for (std::size_t i = 1; i < replica_count; ++i) site.replicas[i].machine.loop().pause(1min);
    site.call_for(20s);
    site.server.crash(false);
    site.server.start();
    const Instant launched = site.now();
    site.expect_all_answered();
    EXPECT_EQ(site.timeouts_since(launched), 0);
  }
}

TEST_P(NamesAway, ANodeThatHasLostItsTableFindsServersThroughOtherNodes) {
  Site site(1);
  sim::Machine wiped(site.world, "node-1");
  site.keep_names_away(GetParam(), 30s, [&] {
    Caller& caller = wiped.start<Caller>();
    site.caller = &caller;
    site.expect_all_answered();
    EXPECT_THAT(caller.timed_out, ::testing::IsEmpty());
  });
}

TEST(NamesThere, ACallToAServerThatIsDownTimesOutOnTime) {
  for (const bool power_cut : {false, true}) {
    Site site(1);
    site.server.crash(power_cut);
    site.call_for(40s);
    EXPECT_EQ(site.caller->timed_out.size(), 381);
    for (const auto& [made, ended] : site.caller->timed_out) EXPECT_EQ(ended - made, allowance);
  }
}

constexpr std::size_t large_call_bytes = 1'000'000;

TEST(SlowLink, LargeCallsEndInTheirTimeAndNoneBehindThemTimesOut) {
  for (const std::uint64_t rate : {50'000, 200'000, 1'000'000}) {
    for (const bool is_connected : {true, false}) {
      SCOPED_TRACE(fmt::format("{} {}", rate, is_connected));
      Site site(1);
      if (!is_connected) {
        site.node.kill();
        site.caller = &site.node.start<Caller>();
        site.world.clock.run_for(5s);
      }
      site.world.fabric.limit(site.server.machine.host(), rate, rate);
      for (int i = 0; i < 8; ++i)
        site.caller->call(server_name, std::string(large_call_bytes, 'a'));
      site.call_for(1s);

      site.world.clock.run_for(8 * large_call_bytes / rate * 1100ms);

      EXPECT_EQ(site.caller->waiting(), 0);
      EXPECT_EQ(site.timeouts_since({}), 0);
    }
  }
}

TEST(SlowLink, ALargeCallTimesOutOnceItsServerHasStoppedReadingIt) {
  for (const Absence how : {Absence::killed, Absence::unpowered, Absence::frozen}) {
    Site site(1);
    site.world.fabric.limit(site.server.machine.host(), 50'000, 50'000);
    site.caller->call(server_name, std::string(large_call_bytes, 'a'));
    site.world.clock.run_for(10s);
    ASSERT_EQ(site.timeouts_since({}), 0);

    how == Absence::frozen ? site.server.machine.loop().pause(1min)
                           : site.server.crash(how == Absence::unpowered);
    site.world.clock.run_for(allowance + 4s);

    EXPECT_EQ(site.timeouts_since({}), 1);
  }
}

TEST(FlappingLink, NoCallThatIsMadeAfterItsReturnTimesOut) {
  for (int seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed);
    const Duration outage = seed * seed * 20ms;
    site.world.fabric.isolate(site.server.machine.host());
    site.call_for(outage);
    site.world.fabric.heal();
    const Instant healed = site.now();
    site.expect_all_answered();
    EXPECT_EQ(site.timeouts_since(healed), 0);
    EXPECT_TRUE(outage < 3s || site.timeouts_since({}) > 0);
  }
}

TEST(FlappingLink, NoCallTimesOutWhileItWorksOnlyForMoments) {
  for (int seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed);
    const std::string& host = seed % 2 == 0 ? site.server.machine.host() : site.node.host();
    for (int flaps = 0; flaps < 60; ++flaps) {
      site.world.fabric.isolate(host);
      site.call_for(site.world.chance.between(600ms, 1500ms));
      site.world.fabric.heal();
      site.call_for(site.world.chance.between(120ms, 300ms));
    }
    site.expect_all_answered();
    EXPECT_EQ(site.timeouts_since({}), 0);
  }
}

TEST(FlappingLink, CallsTimeOutOnceTheServerBehindItHasDied) {
  for (int seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed);
    for (int flaps = 0; flaps < seed; ++flaps) {
      site.world.fabric.isolate(site.server.machine.host());
      site.call_for(900ms);
      site.world.fabric.heal();
      site.call_for(150ms);
    }
    site.server.crash(seed % 2 == 0);
    site.call_for(100ms);
    site.world.clock.run_for(allowance + 4s);
    EXPECT_EQ(site.caller->waits_since(), Instant::max());
  }
}

TEST(FlappingLink, ANodeFindsTheServerAgainBeforeTheNameServiceDoes) {
  Site site(1);
  const std::string& host = site.server.machine.host();
  site.world.fabric.isolate(host);
  site.call_for(1min);
  site.world.fabric.heal();
  for (NamesHost& replica : site.replicas) site.world.fabric.cut(host, replica.machine.host());
  const Instant healed = site.now();
  site.expect_all_answered();
  EXPECT_EQ(site.timeouts_since(healed), 0);
}

}  // namespace
}  // namespace perdure::call_sim
