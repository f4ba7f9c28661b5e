#include "store/blobs/write_depth.h"

#include <gtest/gtest.h>

#include "io/parallel_writer.h"

namespace perdure::store {
namespace {

/// A disk on which each request waits out `delay` beside the others, after its turn of `each`.
struct Device {
  Duration delay{};
  Duration each{};
  /// A page's turn is as long as any write's.
  bool counts_requests = false;
};

std::size_t settle(WriteDepth& depth, const Device& device) {
  for (int batch = 0; batch < 20; ++batch) {
    for (int round = 0; round < 3; ++round) {
      depth.on_round_written(depth.writes(), device.delay + depth.writes() * device.each);
    }
    depth.on_page_written(device.delay + (device.counts_requests ? device.each : 0ms));
  }
  return depth.writes();
}

TEST(WriteDepth, AFarDiskGetsManyWritesAtOnce) {
  WriteDepth depth;
  EXPECT_EQ(settle(depth, {.delay = 8ms, .each = 500us}), io::ParallelWriter::writes_max);
}

TEST(WriteDepth, AQuickDiskGetsOne) {
  WriteDepth depth;
  EXPECT_EQ(settle(depth, {.delay = 100us, .each = 10us}), 1);
}

TEST(WriteDepth, ADiskThatBecomesShortOfBandwidthGoesBackToOne) {
  WriteDepth depth;
  ASSERT_GT(settle(depth, {.delay = 8ms, .each = 500us}), 1);
  EXPECT_EQ(settle(depth, {.delay = 10ms, .each = 25ms}), 1);
}

TEST(WriteDepth, ADiskThatServesOneRequestAtATimeGetsTwoAtMost) {
  WriteDepth depth;
  EXPECT_LE(settle(depth, {.each = 8ms, .counts_requests = true}), 2);
}

TEST(WriteDepth, PagesThatWaitForACpuDoNotMakeADiskFar) {
  WriteDepth depth;
  for (int batch = 0; batch < 20; ++batch) {
    depth.on_page_written(batch % 4 == 0 ? 100us : 10ms);
    depth.on_round_written(depth.writes(), 10ms);
  }
  EXPECT_EQ(depth.writes(), 1);
}

}  // namespace
}  // namespace perdure::store
