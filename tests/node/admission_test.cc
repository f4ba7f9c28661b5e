#include "node/admission.h"

#include <gtest/gtest.h>

#include "sim/machine.h"

namespace perdure::node {
namespace {

struct Fleet {
  explicit Fleet(sim::Machine& machine)
      : admission(machine.loop(), [this] { return load; }, {.bytes = 1 << 30}) {
    for (int i = 0; i < 1000; ++i) {
      places.push_back(admission.apply(
          {.start = [this] { ++started; },
           .hurry =
               [this](bool is_overdue) { return (is_overdue || !is_loading) && ++hurried > 0; }}));
    }
  }

  Admission::Load load;
  Admission admission;
  std::vector<Hold> places;
  int started = 0;
  int hurried = 0;
  bool is_loading = false;
};

class Starts : public ::testing::Test {
 protected:
  void finish_first_checkpoints(int count, std::size_t bytes) {
    world.clock.run_for(1ms);
    for (int i = 0; i < count; ++i) {
      fleet.admission.on_first_checkpoint(bytes);
      fleet.places[i] = {};
      world.clock.run_for(1ms);
    }
  }

  sim::World world{1};
  sim::Machine machine{world, "a"};
  Fleet& fleet = machine.start<Fleet>();
};

TEST_F(Starts, OnlyAFewRunWithoutACheckpointAndEachIsAskedForOneOnce) {
  world.clock.run_for(50ms);
  EXPECT_EQ(fleet.started, 12);
  EXPECT_EQ(fleet.hurried, 0);

  world.clock.run_for(10s);

  EXPECT_EQ(fleet.started, 12);
  EXPECT_EQ(fleet.hurried, 12);
}

TEST_F(Starts, OneThatIsStillLoadingGetsMoreTimeButNotForEver) {
  fleet.is_loading = true;
  world.clock.run_for(900ms);
  EXPECT_EQ(fleet.hurried, 0);

  world.clock.run_for(200ms);

  EXPECT_EQ(fleet.hurried, 12);
}

TEST_F(Starts, SmallProcessesStartManyAtATime) {
  finish_first_checkpoints(100, 100 << 10);

  EXPECT_EQ(fleet.started - 100, 256);
}

TEST_F(Starts, BigProcessesStartAFewAtATime) {
  finish_first_checkpoints(100, 1 << 30);

  EXPECT_EQ(fleet.started - 100, 4);
}

TEST_F(Starts, OnACongestedNodeAreAsManyAsItHasBeenStoring) {
  fleet.load = {.capacity = 1 << 20, .is_congested = true};
  finish_first_checkpoints(100, 100 << 10);

  EXPECT_EQ(fleet.started - 100, 10);
}

TEST_F(Starts, OnQuickDisksAreAsManyAsCanBeSavedInThreeSeconds) {
  fleet.load.capacity = 400 << 20;
  world.clock.run_for(1ms);

  EXPECT_GT(fleet.started, 100);
  EXPECT_LE(fleet.started, 150);
}

TEST_F(Starts, YieldToLateCheckpointsButNotForEver) {
  world.clock.run_for(1ms);
  fleet.load.delay = 3s;
  finish_first_checkpoints(12, 4 << 20);
  world.clock.run_for(4s);
  EXPECT_EQ(fleet.started, 12);

  world.clock.run_for(10s);

  EXPECT_GE(fleet.started, 12 + 11);
}

TEST_F(Starts, OnlyTrickleWhileCheckpointsAreVeryLate) {
  world.clock.run_for(1ms);
  fleet.load.delay = 20s;
  finish_first_checkpoints(12, 4 << 20);

  world.clock.run_for(42s);

  EXPECT_EQ(fleet.started, 12 + 8);
}

}  // namespace
}  // namespace perdure::node
