#include "process/checkpoint/output_pace.h"

#include <gtest/gtest.h>

#include "sim/loop.h"

namespace perdure::process {
namespace {

/// It starts just after a checkpoint that took 100 ms.
class Pace : public ::testing::Test {
 protected:
  Pace() {
    output(true);
    clock.run_for(100ms);
    pace.on_appended();
  }

  void output(bool is_computing) {
    pace.want();
    pace.follow(is_computing);
  }

  int asked_within(Duration span) {
    clock.run_for(span);
    return asked;
  }

  sim::Chance chance{1};
  sim::Clock clock;
  sim::Latency latency;
  sim::Loop loop{clock, chance, latency};
  int asked = 0;
  OutputPace pace{loop, [this] { ++asked; }};
};

TEST_F(Pace, OutputsOfAProcessThatComputesShareOneCheckpointAfterARest) {
  output(true);
  EXPECT_EQ(asked_within(700ms), 1);
  output(true);
  EXPECT_EQ(asked_within(200ms), 2);
  EXPECT_EQ(asked_within(60s), 2);
}

TEST_F(Pace, AProcessThatComesToWaitGetsItsCheckpointAtOnce) {
  output(true);
  EXPECT_EQ(asked_within(100ms), 1);
  pace.follow(false);
  EXPECT_EQ(asked_within(10ms), 2);
}

TEST_F(Pace, AnOutputDuringACheckpointGetsTheNextWithinTwoSeconds) {
  output(false);
  EXPECT_EQ(asked_within(10ms), 2);
  output(true);
  EXPECT_EQ(asked_within(5s), 2);
  pace.on_appended();
  pace.follow(true);
  EXPECT_EQ(asked_within(2010ms), 3);
}

}  // namespace
}  // namespace perdure::process
