#include "node/checkpoint_age.h"

#include <gtest/gtest.h>

#include "sim/loop.h"

namespace perdure::node {
namespace {

class AgeOfACheckpoint : public ::testing::Test {
 protected:
  CheckpointAge found_with(Duration age_by_the_wall_clock) {
    process::Checkpoint checkpoint;
    checkpoint.set_count(1);
    checkpoint.set_wall_ns((loop.wall_time() - age_by_the_wall_clock).count());
    return {checkpoint, loop};
  }

  sim::Chance chance{1};
  sim::Clock clock;
  sim::Latency latency;
  sim::Loop loop{clock, chance, latency};
};

TEST_F(AgeOfACheckpoint, OfAnEarlierLifeGoesByTheWallClock) {
  const CheckpointAge age = found_with(3s);

  EXPECT_TRUE(age.is_known());
  EXPECT_EQ(age.taken_at(), loop.now() - 3s);
}

TEST_F(AgeOfACheckpoint, FromBeforeTheClockWasSetBackIsUnknownUntilTheNext) {
  CheckpointAge age = found_with(-600s);
  EXPECT_FALSE(age.is_known());

  age.on_committed(2, loop.now() - 1s);

  EXPECT_TRUE(age.is_known());
  EXPECT_EQ(age.taken_at(), loop.now() - 1s);
}

}  // namespace
}  // namespace perdure::node
