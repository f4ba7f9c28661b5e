// Planned moves of a volume shard, from node 1 to node 3.

#include <gmock/gmock.h>

#include "io/reserve.h"
#include "tests/hosting/site.h"
#include "volumes/layout.h"

namespace perdure::hosting::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::Optional;

constexpr std::size_t giver = 1;
constexpr std::size_t heir = 3;

void cut_off(Site& site, std::size_t node) {
  for (const sim::Machine& other : site.nodes) {
    if (&other == &site.nodes[node]) continue;
    site.world.fabric.cut(site.nodes[node].host(), other.host());
    site.world.fabric.cut(other.host(), site.nodes[node].host());
  }
}

struct PlannedMove : ::testing::Test {
  void TearDown() override { EXPECT_EQ(site.wrong_replies(), 0); }

  /// The longest time for which volume 0 answers nothing.
  Duration longest_pause(Duration within) {
    Duration longest{};
    std::ignore = site.await(
        [&] {
          longest = std::max(longest, site.world.clock.now() - site.clients[0].replied_at);
          return false;
        },
        within);
    return longest;
  }

  bool await_rest() {
    return site.await([&] { return site.last_rest() == site.status().ballot(); }, 2s);
  }

  Site site{1};
};

TEST_F(PlannedMove, TheServersRunUntilTheResignation) {
  site.server_on(giver, 1)->freeze(2s);
  site.hand_over(heir);

  EXPECT_LT(longest_pause(3s), volumes::lease / 2);
  EXPECT_THAT(site.owner(), Optional(heir));
}

TEST_F(PlannedMove, WaitsForAnHeirWhoseCopiesAreSlow) {
  site.nodes[heir].set_job_latency({1500ms, 1500ms});
  site.hand_over(heir);

  EXPECT_LT(longest_pause(2500ms), volumes::lease / 2);
  EXPECT_THAT(site.owner(), Optional(giver));
  EXPECT_TRUE(site.await([&] { return site.owner() == heir; }));
}

TEST_F(PlannedMove, TheHeirMakesItsServersReservesBeforeTheyPause) {
  const Path reserve = site.folder_of(heir, 0) / io::reserve_file;
  ASSERT_FALSE(exists(reserve));

  site.hand_over(heir);
  ASSERT_TRUE(await_rest());

  EXPECT_TRUE(exists(reserve));
}

TEST_F(PlannedMove, IsGivenUpIfTheHeirIsNeverReady) {
  site.are_hosts_late = true;
  site.hand_over(heir);

  EXPECT_LT(longest_pause(12s), volumes::lease / 2);
  EXPECT_THAT(site.owner(), Optional(giver));
  EXPECT_THAT(site.status().refusal(), HasSubstr("not ready"));
}

TEST_F(PlannedMove, TheRestEndsIfTheHeirDiesAtTheLastStep) {
  site.hand_over(heir);
  ASSERT_TRUE(site.await([&] { return site.status().has_heir(); }));
  site.run_for(volumes::lease / 2);
  site.are_hosts_late = true;
  ASSERT_TRUE(await_rest());
  site.nodes[heir].cut_power();

  EXPECT_LT(longest_pause(3s), volumes::lease / 2);
  EXPECT_THAT(site.owner(), Optional(giver));
  EXPECT_THAT(site.last_rest(), Optional(0));
}

TEST_F(PlannedMove, AServerWhoseOwnerHasRestedAnswersNothingByItself) {
  site.set_writes(0);
  site.hand_over(heir);
  ASSERT_TRUE(site.await([&] { return site.status().has_heir(); }));
  site.run_for(volumes::lease / 2);
  site.are_hosts_late = true;
  ASSERT_TRUE(await_rest());

  cut_off(site, giver);
  site.run_for(5ms);
  const std::uint64_t replies = site.clients[0].replies + site.clients[1].replies;
  site.run_for(volumes::lease);

  EXPECT_EQ(site.clients[0].replies + site.clients[1].replies, replies);
}

/// The whole site restarts, and some nodes are slow to start servers.
struct SlowStart : PlannedMove {
  void restart(const std::map<std::size_t, Duration>& start_times) {
    for (const auto& [node, time] : start_times) site.slow_starts[site.nodes[node].host()] = time;
    for (sim::Machine& node : site.nodes) node.cut_power();
    site.mend();
  }
};

TEST_F(SlowStart, GivesTheShardToAMemberWhoseCopiesAreReady) {
  restart({{giver, 20s}});

  EXPECT_LT(longest_pause(3s) / 1ms, 1500);
  EXPECT_THAT(site.owner(), Optional(2));
}

TEST_F(SlowStart, TriesTheNextMemberIfThatOneIsSlowToo) {
  restart({{giver, 20s}, {2, 20s}});

  EXPECT_LT(longest_pause(5s) / 1ms, 4000);
  EXPECT_THAT(site.owner(), Optional(3));
}

TEST_F(SlowStart, MovesNothingIfTheOwnerIsFirst) {
  restart({{giver, 2s}, {2, 20s}});
  site.run_for(15s);

  EXPECT_THAT(site.owner(), Optional(giver));
  EXPECT_THAT(site.status().refusal(), HasSubstr("started here"));
}

TEST_F(SlowStart, MovesOnlyOnceIfAServerIsSlowEverywhere) {
  site.starts_hang = true;
  const std::size_t launches = site.launches;
  restart({});
  site.run_for(15s);

  EXPECT_EQ(site.launches - launches, 2 * volume_count);
}

enum class Fault : std::uint8_t {
  giver_dies,
  heir_dies,
  all_die,
  giver_is_cut_off,
  heir_is_cut_off,
  giver_pauses,
  server_crashes
};

void strike(Site& site, Fault fault) {
  switch (fault) {
    case Fault::giver_dies:
      return site.nodes[giver].cut_power();
    case Fault::heir_dies:
      return site.nodes[heir].cut_power();
    case Fault::all_die:
      for (sim::Machine& node : site.nodes) node.cut_power();
      return site.mend();
    case Fault::giver_is_cut_off:
      return cut_off(site, giver);
    case Fault::heir_is_cut_off:
      return cut_off(site, heir);
    case Fault::giver_pauses:
      return site.nodes[giver].loop().pause(1s);
    case Fault::server_crashes:
      return site.crash_server(giver, 0);
  }
}

struct FaultInAMove : ::testing::TestWithParam<Fault> {};

// The first few are timed from the request, and the others from the rest.
TEST_P(FaultInAMove, AtAnyStepCostsNoRightAnswer) {
  for (int step = 0; step < 12; ++step) {
    SCOPED_TRACE(step);
    Site site(step + 1);
    site.hand_over(heir);
    if (step >= 4) {
      ASSERT_TRUE(site.await([&] { return site.last_rest().has_value(); }));
    }
    site.run_for(step < 4 ? step * step * 1ms : (step - 4) * (step - 4) * 500us);
    strike(site, GetParam());
    site.run_for(1500ms);

    EXPECT_TRUE(site.await_replies());
    site.mend();
    site.look_at_copies();
    EXPECT_TRUE(site.await_replies(20));
    EXPECT_EQ(site.wrong_replies(), 0);
    EXPECT_EQ(site.uncommitted_copies(), 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Each, FaultInAMove,
                         ::testing::Values(Fault::giver_dies, Fault::heir_dies, Fault::all_die,
                                           Fault::giver_is_cut_off, Fault::heir_is_cut_off,
                                           Fault::giver_pauses, Fault::server_crashes));

}  // namespace
}  // namespace perdure::hosting::testing
