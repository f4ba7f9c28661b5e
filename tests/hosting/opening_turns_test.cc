#include "hosting/opening_turns.h"

#include <gmock/gmock.h>

#include "tests/hosting/site.h"

namespace perdure::hosting::testing {
namespace {

using ::testing::ElementsAre;
using volumes::CopyState;

struct Asker {
  explicit Asker(sim::Machine& machine, int prompt_turns = 0)
      : loop(machine.loop()), turns(loop, prompt_turns) {
    turns.yield_to([this] { return is_busy; });
    for (Hold& place : places) place = turns.ask([this] { given.push_back(loop.now() - start); });
  }

  io::Loop& loop;
  const Instant start = loop.now();
  bool is_busy = true;
  std::vector<Duration> given;
  OpeningTurns turns;
  std::array<Hold, 3> places;
};

auto about(Duration time) {
  return ::testing::AllOf(::testing::Ge(time), ::testing::Lt(time + OpeningTurns::gap / 2));
}

TEST(OpeningTurns, TheyComeOneAtATimeOnceTheNodeIsNoLongerBusy) {
  sim::World world(1);
  sim::Machine machine(world, "node");
  auto& asker = machine.start<Asker>();
  asker.places[1] = {};
  world.clock.run_for(2950ms);
  asker.is_busy = false;
  world.clock.run_for(1s);

  EXPECT_THAT(asker.given, ElementsAre(about(3s), about(3100ms)));
}

TEST(OpeningTurns, TheFirstFewComeAtOnceOnAnIdleNode) {
  sim::World world(1);
  sim::Machine machine(world, "node");
  auto& asker = machine.start<Asker>(2);
  asker.is_busy = false;
  world.clock.run_for(2s);

  EXPECT_THAT(asker.given, ElementsAre(about(0s), about(0s), about(1s)));
}

TEST(OpeningTurns, ANodeThatStaysBusyGetsThemInTheEnd) {
  sim::World world(1);
  sim::Machine machine(world, "node");
  const auto& asker = machine.start<Asker>();
  world.clock.run_for(20s);

  EXPECT_THAT(asker.given, ElementsAre(about(10s), about(10100ms), about(10200ms)));
}

/// Node 1 owns the shard. The others have just restarted.
struct RestartedStandbys : ::testing::Test {
  RestartedStandbys() {
    for (const std::size_t node : {2, 3, 4}) {
      site.nodes[node].kill();
      site.start_node(node);
      site.run_for(100ms);
    }
  }

  CopyState::Phase phase_on(std::uint64_t node) {
    return site.describe(0).copies().at(node).phase();
  }

  Site site{1};
};

TEST_F(RestartedStandbys, StayClosedUntilTheirTurn) {
  site.run_for(300ms);
  EXPECT_EQ(phase_on(4), CopyState::UNKNOWN);

  EXPECT_TRUE(site.await([&] { return phase_on(4) == CopyState::WHOLE; }, 2s));
}

TEST_F(RestartedStandbys, OpenAtOnceOnTheMemberToWhichTheShardReturns) {
  site.nodes[1].kill();
  ASSERT_TRUE(site.await([&] { return site.owner().has_value(); }));
  site.start_node(1);

  EXPECT_TRUE(site.await([&] { return phase_on(1) == CopyState::WHOLE; }, 700ms));
}

TEST_F(RestartedStandbys, OpenAtOnceWhenTheLogGrowsLong) {
  site.set_writes(100, 20'000);

  EXPECT_TRUE(site.await([&] { return phase_on(4) == CopyState::WHOLE; }, 700ms));
}

}  // namespace
}  // namespace perdure::hosting::testing
