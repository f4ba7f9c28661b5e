#include "process/checkpoint/schedule.h"

#include <gtest/gtest.h>

namespace perdure::process {
namespace {

constexpr Instant start{100s};
constexpr std::uint64_t three_seconds = Duration(3s).count();

TEST(CheckpointSchedule, AnEarlyOrLateCheckpointDoesNotMoveTheLaterOnes) {
  Schedule schedule(5s, start, three_seconds);

  schedule.on_checkpoint(start + 100ms, {}, {});
  EXPECT_EQ(schedule.due(), start + 3s);
  schedule.on_checkpoint(start + 3s, {}, {});
  EXPECT_EQ(schedule.due(), start + 8s);
  schedule.on_checkpoint(start + 61s, {}, {});
  EXPECT_EQ(schedule.due(), start + 63s);
}

TEST(CheckpointSchedule, ResumedProcessesStaySpreadOverAnIntervalHoweverLongTheyAreQuiet) {
  Schedule soon(5s, start, Duration(500ms).count());
  Schedule later(5s, start, three_seconds);
  soon.start_quietly(start);
  later.start_quietly(start);
  EXPECT_EQ(soon.due(), start + 1500ms);
  EXPECT_EQ(later.due(), start + 4s);

  for (const Duration end : {Duration(500ms), Duration(2s), Duration(1800ms)}) {
    soon.stay_quiet_until(start + end);
    later.stay_quiet_until(start + end);
  }

  EXPECT_EQ(soon.due(), start + 2500ms);
  EXPECT_EQ(later.due(), start + 5s);
}

TEST(CheckpointSchedule, NoRushKeepsAProcessUnsavedForTwoIntervals) {
  Schedule last(5s, start, Duration(5s).count() - 1);
  last.start_quietly(start);
  last.stay_quiet_until(start + 1min);
  EXPECT_LT(last.due(), start + 7s);
  EXPECT_FALSE(last.may_stay_quiet(start + 2s));
}

TEST(CheckpointSchedule, ARushPutsOffOnlyAFirstCheckpointThatIsInNoHurry) {
  Schedule saved(5s, start, three_seconds);
  Schedule hurried(5s, start, three_seconds);
  saved.start_quietly(start);
  hurried.start_quietly(start);
  saved.on_checkpoint(start + 100ms, {}, {});
  hurried.hurry(start);

  saved.stay_quiet_until(start + 2s);
  hurried.stay_quiet_until(start + 2s);

  EXPECT_EQ(saved.due(), start + 4s);
  EXPECT_EQ(hurried.due(), start + 1s);
}

TEST(CheckpointSchedule, ABusyProcessIsCheckpointedSoonerUnlessItsPausesAreLong) {
  Schedule schedule(5s, start, three_seconds);
  EXPECT_FALSE(schedule.has_too_much_to_redo(400ms));
  EXPECT_TRUE(schedule.has_too_much_to_redo(600ms));

  schedule.on_checkpoint(start, 100ms, 600ms);

  EXPECT_FALSE(schedule.has_too_much_to_redo(2s));
}

TEST(CheckpointSchedule, WriteFaultsPutACheckpointOffOnlySoFar) {
  Schedule schedule(5s, start, three_seconds);

  schedule.on_checkpoint(start, 1ms, {}, 500ms);

  EXPECT_FALSE(schedule.has_too_much_to_redo(1s));
  EXPECT_TRUE(schedule.has_too_much_to_redo(1500ms));
}

TEST(CheckpointSchedule, EarlyCheckpointsStayWithinTheShareOfBytes) {
  Schedule schedule(5s, start, three_seconds);
  const auto store = [&](std::size_t bytes) {
    schedule.on_checkpoint(start, {}, {});
    schedule.on_stored(bytes, 200ms);
  };
  store(100 << 10);
  EXPECT_TRUE(schedule.has_too_much_to_redo(500ms));
  for (const std::size_t bytes : {400 << 10, 4 << 20}) {
    store(bytes);
    EXPECT_FALSE(schedule.has_too_much_to_redo(750ms));
    EXPECT_TRUE(schedule.has_too_much_to_redo(950ms));
  }
  store(3 * Schedule::share_bytes_per_s);
  EXPECT_FALSE(schedule.has_too_much_to_redo(3s));
  EXPECT_TRUE(schedule.has_too_much_to_redo(3100ms));

  store(6 * Schedule::share_bytes_per_s);
  EXPECT_FALSE(schedule.exceeds_share()) << "it may only have loaded its data";
  store(6 * Schedule::share_bytes_per_s);
  EXPECT_TRUE(schedule.exceeds_share());
  EXPECT_EQ(schedule.due(), start + 3s);
}

TEST(CheckpointSchedule, BytesThatAreStoredQuicklyPutNoCheckpointOff) {
  Schedule schedule(5s, start, three_seconds);
  schedule.on_checkpoint(start, {}, {});

  schedule.on_stored(2 << 20, 30ms);

  EXPECT_TRUE(schedule.has_too_much_to_redo(500ms));
}

}  // namespace
}  // namespace perdure::process
