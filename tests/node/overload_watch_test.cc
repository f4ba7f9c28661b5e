#include "node/watching/overload_watch.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace perdure::node {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class Overload : public ::testing::Test {
 protected:
  void look_for(Duration duration, Duration age, bool disk_is_saturated) {
    OverloadWatch::Sample sample{.disk_is_saturated = disk_is_saturated};
    sample.add(age, 5s);
    for (const Instant end = now + duration; now < end; now += 250ms) watch.look(now, sample);
  }

  Instant now;
  std::vector<std::string> events;
  OverloadWatch watch{[this](std::string_view kind, auto) { events.emplace_back(kind); }};
};

TEST_F(Overload, IsNotABurstOnTheDiskNorACheckpointWithinTwoIntervals) {
  look_for(8s, 9s, true);
  look_for(1s, 9s, false);
  look_for(8s, 9s, true);

  EXPECT_THAT(events, IsEmpty());
  EXPECT_THAT(watch.reason(), IsEmpty());
}

TEST_F(Overload, OfADiskIsToldEvenIfItsOwnCheckpointsAreInTime) {
  look_for(11s, 5s, true);

  EXPECT_THAT(events, ElementsAre("overloaded"));
  EXPECT_THAT(watch.reason(), HasSubstr("its disk cannot keep up"));
}

TEST_F(Overload, ThatComesAndGoesIsOneEventAndEndsWithAnother) {
  for (int round = 0; round < 5; ++round) {
    look_for(2s, 12s, false);
    look_for(6s, 6s, false);
  }
  EXPECT_THAT(watch.reason(), HasSubstr("1 process has had no checkpoint for up to 12"));

  look_for(5s, 6s, false);

  EXPECT_THAT(events, ElementsAre("overloaded", "overload-over"));
  EXPECT_THAT(watch.reason(), IsEmpty());
}

}  // namespace
}  // namespace perdure::node
