// A successor's replay that was called off is no life of the process, unless it went wrong.

#include <gmock/gmock.h>

#include "lab/check/history/history.h"
#include "tests/lab_check/stage.h"

namespace perdure::lab::check {
namespace {

class Rehearsals : public ::testing::Test, public Stage {
 public:
  Rehearsals() : Stage(1) {}

  std::size_t lives_after_a_replay_of(trace::Step replayed) {
    Actor actor = start(0);
    step(actor);
    const Actor checkpoint = actor;
    step(actor);
    Actor understudy = restore(checkpoint, 1);
    step(understudy, replayed);
    evidence.lives[0].back().closed = now;
    step(actor, {.flags = trace::Step::drained});
    return History(evidence).processes[0].lives.size();
  }
};

TEST_F(Rehearsals, OneThatOnlyRepeatedStepsIsLeftOut) {
  EXPECT_EQ(lives_after_a_replay_of({}), 1);
  EXPECT_THAT(broken(), ::testing::IsEmpty());
}

TEST_F(Rehearsals, OneThatFoundOtherMemoryStillBreaksP2) {
  EXPECT_EQ(lives_after_a_replay_of({.heap_error = 1}), 2);
  EXPECT_THAT(broken(), ::testing::Contains("P2"));
}

}  // namespace
}  // namespace perdure::lab::check
