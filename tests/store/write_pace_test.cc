#include "store/blobs/write_pace.h"

#include <gtest/gtest.h>

#include "store/timing.h"

namespace perdure::store {
namespace {

/// The rest after a batch of 200 ms, on a disk where the log's writes usually take `alone`.
Duration rest_after_batch(Duration alone, Duration beside_batch, int quick_every = 1000,
                          std::size_t bulk_bytes = 0, Duration tick_is_late_by = {},
                          Duration core_wait = {}) {
  WritePace pace;
  pace.on_core_wait(core_wait);
  Instant now;
  const auto write_log = [&](Duration time) {
    pace.on_log_writing(now);
    pace.on_log_written(now += time);
  };
  for (int i = 1; i <= 100; ++i) write_log(i % quick_every == 0 ? 1ms : alone);
  pace.on_tick(now);
  pace.on_tick(now += tick_length + tick_is_late_by);
  const Instant end = now + 200ms;
  pace.on_batch_begun(now);
  write_log(beside_batch);
  return pace.on_batch_written(end, 1 << 20, bulk_bytes);
}

TEST(WritePace, LeavesMostOfASlowDiskToOthersIfTheirWritesQueueBehindBlobs) {
  EXPECT_EQ(rest_after_batch(50ms, 90ms), 600ms);
}

TEST(WritePace, TakesNoRestOnADiskThatIsOnlyFarAway) {
  EXPECT_EQ(rest_after_batch(50ms, 55ms), 0ms);
}

TEST(WritePace, DoesNotTakeWaitsForACpuForASlowDisk) {
  EXPECT_EQ(rest_after_batch(50ms, 90ms, 3), 0ms);
}

TEST(WritePace, BlamesBlobsOnlyForDelaysThatALateLoopDoesNotExplain) {
  EXPECT_EQ(rest_after_batch(15ms, 70ms), 600ms);
  EXPECT_EQ(rest_after_batch(15ms, 70ms, 1000, 0, 30ms), 0ms);
  EXPECT_EQ(rest_after_batch(15ms, 190ms, 1000, 0, 30ms), 600ms);
}

TEST(WritePace, NorForThoseOfAFullHostWhoseLoopIsOnTime) {
  EXPECT_EQ(rest_after_batch(15ms, 70ms, 1000, 0, 0ms, 500ms), 0ms);
}

TEST(WritePace, WritesGoTogetherOnAFullHostOrWhileADiskLagsAndTheLogIsNotHeldUp) {
  WritePace pace;
  EXPECT_FALSE(pace.writes_together(false));
  EXPECT_TRUE(pace.writes_together(true));

  const Instant now;
  pace.on_batch_begun(now);
  pace.on_log_writing(now);
  std::ignore = pace.on_batch_written(now + 200ms, 1 << 20);
  EXPECT_FALSE(pace.writes_together(true));

  pace.on_core_wait(200ms);
  EXPECT_TRUE(pace.writes_together(false));
}

TEST(WritePace, RestsOnAQuickDiskOnlyForAsLongAsItHeldUpTheLog) {
  EXPECT_EQ(rest_after_batch(1ms, 90ms), 90ms);
}

TEST(WritePace, RestsLessWhileLargeCheckpointsQueueForASlowDisk) {
  EXPECT_EQ(rest_after_batch(1ms, 80ms, 1000, 1 << 20), 80ms);
  EXPECT_EQ(rest_after_batch(1ms, 80ms, 1000, 8 << 20), 20ms);
}

}  // namespace
}  // namespace perdure::store
