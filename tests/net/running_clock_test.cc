#include "io/running_clock.h"

#include <gtest/gtest.h>

#include "sim/loop.h"

namespace perdure::io {
namespace {

struct RunningTime : testing::Test {
  void freeze(Duration length) {
    loop.pause(length);
    clock.run_for(length);
  }
  Duration elapsed() { return running.now() - start; }

  sim::Chance chance{1};
  sim::Clock clock;
  sim::Latency latency;
  sim::Loop loop{clock, chance, latency};
  RunningClock running{loop};
  RunningClock::Time start = running.now();
};

TEST_F(RunningTime, IsTheMonotonicClockWhileTheLoopRunsWhateverTheWallClockDoes) {
  running.watch_for(1min);
  clock.run_for(3s);
  loop.step_wall_time(48h);
  clock.run_for(3s);
  EXPECT_EQ(elapsed(), 6s);
  EXPECT_EQ(running.stalled(), 0s);
}

TEST_F(RunningTime, LeavesOutAFreezeEvenBeforeTheLoopHasTakenATurn) {
  running.watch_for(8s);
  clock.run_for(1100ms);
  loop.pause(10s);
  clock.run_for(9s);
  EXPECT_GE(elapsed(), 850ms);
  EXPECT_LE(elapsed(), 1125ms);
  EXPECT_GE(running.frozen_in_last(1min), 8900ms);
  EXPECT_EQ(running.frozen_in_last(2s), 2s);
}

TEST_F(RunningTime, WatchesForTheWholeTermHoweverManyFreezesLengthenIt) {
  running.watch_for(8s);
  for (int freezes = 0; freezes < 5; ++freezes) {
    clock.run_for(1s);
    freeze(20s);
  }
  EXPECT_GE(elapsed(), 3750ms);
  EXPECT_LE(elapsed(), 5125ms);
}

TEST_F(RunningTime, GoesOnInAThrottledLoopAtAboutItsShare) {
  running.watch_for(1h);
  for (int turns = 0; turns < 100; ++turns) {
    freeze(400ms);
    clock.run_for(200ms);
  }
  EXPECT_GE(elapsed(), 17s);
  EXPECT_LE(elapsed(), 23s);
  EXPECT_EQ(running.frozen_in_last(1min), 0s);
}

TEST_F(RunningTime, NeverGoesBack) {
  running.watch_for(1h);
  for (Duration latest{}; latest < 10min;) {
    const Duration span = chance.next() % 900 * 1ms;
    chance.next() % 3 == 0 ? freeze(span) : clock.run_for(span);
    ASSERT_GE(elapsed(), latest);
    latest = elapsed();
  }
}

TEST_F(RunningTime, WakesNoLoopOnceItsTermsAreOver) {
  running.watch_for(1s);
  clock.run_for(2s);
  const std::uint64_t wake_ups = loop.wake_ups();
  clock.run_for(1min);
  EXPECT_EQ(loop.wake_ups(), wake_ups);
  EXPECT_EQ(elapsed(), 62s);
}

}  // namespace
}  // namespace perdure::io
