// What a planner's rest excuses under P3 and P9, and what it does not.

#include <gmock/gmock.h>

#include "tests/lab_check/stage.h"

namespace perdure::lab::check {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class Rests : public ::testing::Test, public Stage {
 public:
  Rests() : Stage(1), actor(start(0)) { evidence.run.rest_s = 60; }

  std::set<std::string> verdict() {
    step(actor, {.flags = trace::Step::drained});
    return broken();
  }

  void rest_for(Time time) {
    step(actor, {.flags = trace::Step::resting});
    sleep(actor, time);
  }

  /// The last fault strikes a machine that does not run it.
  void sleep_through_a_fault(Time time) {
    evidence.run.faults.push_back({"pause", now + 1, now + 2, {"machine-2"}});
    sleep(actor, time);
  }

  Actor actor;
};

TEST_F(Rests, ACheckpointOfARestMayAgeUntilTwoIntervalsAfterIt) {
  rest_for(60 * second);
  report_checkpoint(59);
  step(actor);
  sleep(actor, 9 * second);
  report_checkpoint(68);
  EXPECT_THAT(verdict(), IsEmpty());
}

TEST_F(Rests, ACheckpointOfARestMayAgeNoLonger) {
  rest_for(60 * second);
  step(actor);
  sleep(actor, 11 * second);
  report_checkpoint(70);
  EXPECT_THAT(verdict(), ElementsAre("P3"));
}

TEST_F(Rests, ARestExcusesNoCheckpointFromBeforeIt) {
  step(actor);
  sleep(actor, 2 * second);
  rest_for(30 * second);
  report_checkpoint(31);
  EXPECT_THAT(verdict(), ElementsAre("P3"));
}

TEST_F(Rests, TheNextStepIsDueOnlyAfterTheRest) {
  rest_for(0);
  sleep_through_a_fault(89 * second);
  EXPECT_THAT(verdict(), IsEmpty());
}

TEST_F(Rests, AStepWithinARestDoesNotProlongIt) {
  rest_for(50 * second);
  rest_for(0);
  sleep_through_a_fault(41 * second);
  EXPECT_THAT(verdict(), ElementsAre("P9"));
}

TEST_F(Rests, ARestExcusesNoLateRestore) {
  rest_for(0);
  restart_site(second);
  now += 31 * second;
  actor = restore(actor);
  learn_of_resume(actor);
  EXPECT_THAT(verdict(), ElementsAre("P9"));
}

}  // namespace
}  // namespace perdure::lab::check
