#include <gmock/gmock.h>

#include "lab/check/figures/figures.h"
#include "tests/lab_check/followers.h"

namespace perdure::lab::check {
namespace {

/// The site restarts, and is back 2 ms later. After 3 s an heir begins to follow.
class Pauses : public Followers {
 public:
  Pauses() {
    const Time cut = now + millisecond;
    restart_site(second);
    evidence.run.resume_from = now;
    evidence.lives[0][0].closed = cut;
    actor = restore(actor);
    learn_of_resume(actor);
    step(actor, {.flags = trace::Step::ready});
    work(3 * second);
    follow(checkpoint_of_age(second));
    work(2 * second);
  }

  /// Its last step says that it has nothing to do for `idle`, and it runs on for `ran`.
  void go_idle(Time idle, Time ran) {
    step(actor, {.idle_until_ns = actor.inputs.running_ns + millisecond + idle});
    sleep(actor, ran);
  }

  nlohmann::ordered_json figures() {
    work(second);
    evidence.run.load.until = now;
    step(actor, {.flags = trace::Step::drained});
    const History history(evidence);
    return figures_of(history, Measurements(history));
  }

  double pause_ms() { return figures()["pauses"]["planned"]["max_ms"]; }
};

TEST_F(Pauses, ABriefOneIsNoTimeDownByTheRuleOfPausesOnly) {
  take_over(40 * millisecond);
  const auto figures = this->figures();
  EXPECT_EQ(figures["pauses"]["planned"]["p50_ms"], 41.0);
  EXPECT_EQ(figures["back_by_pause_s"], 0.002);
  EXPECT_EQ(figures["back_s"], 5.044);
  EXPECT_TRUE(figures["moves"].is_null());
}

TEST_F(Pauses, OneOfASecondIsTimeDownAndIsStillCounted) {
  take_over(999 * millisecond);
  const auto figures = this->figures();
  EXPECT_EQ(figures["pauses"]["planned"]["max_ms"], 1000.0);
  EXPECT_EQ(figures["pauses"]["planned"]["over_1_s"], 1);
  EXPECT_EQ(figures["back_by_pause_s"], 6.003);
}

TEST_F(Pauses, SoIsOneThatTheClocksErrorCouldMakeASecond) {
  evidence.run.clock_error = 10 * millisecond;
  take_over(990 * millisecond);
  EXPECT_GT(figures()["back_by_pause_s"], 5.0);
}

TEST_F(Pauses, OneThatLosesStepsCountsFromTheLastThatItKeptAndIsTimeDown) {
  take_over(40 * millisecond, /*steps_lost=*/2);
  const auto figures = this->figures();
  EXPECT_EQ(figures["pauses"]["planned"]["max_ms"], 241.0);
  EXPECT_EQ(figures["pauses"]["planned"]["lost_steps"], 1);
  EXPECT_GT(figures["back_by_pause_s"], 5.0);
}

TEST_F(Pauses, OneAfterAFaultIsTimeDownHoweverBrief) {
  evidence.run.faults.push_back({"pause", now, now + millisecond, {"machine-0"}});
  take_over(40 * millisecond);
  const auto figures = this->figures();
  EXPECT_TRUE(figures["pauses"]["planned"].is_null());
  EXPECT_EQ(figures["pauses"]["after_faults"]["count"], 1);
  EXPECT_GT(figures["back_by_pause_s"], 5.0);
}

TEST_F(Pauses, AProgramsOwnIdlenessIsNone) {
  go_idle(10 * second, 5 * second);
  take_over(40 * millisecond);
  EXPECT_EQ(pause_ms(), 40.0);
}

TEST_F(Pauses, OneStartsWhenATimerWasDue) {
  go_idle(2 * second, 5 * second);
  take_over(40 * millisecond);
  EXPECT_EQ(pause_ms(), 3041.0);
}

TEST_F(Pauses, AStepThatOnlyTheHeirTracedStartsOneAndDoesNotEndIt) {
  go_idle(10 * second, 5 * second);
  step(actor);
  const Actor owner = actor;
  sleep(actor, 100 * millisecond);
  take_over(40 * millisecond);
  life_of(owner).messages.pop_back();
  EXPECT_EQ(pause_ms(), 141.0);
}

TEST_F(Pauses, AProgramThatAwaitsAResultIsNotIdle) {
  issue(actor, {.op = trace::Op::read, .server = storage});
  go_idle(10 * second, 5 * second);
  take_over(40 * millisecond);
  EXPECT_EQ(pause_ms(), 5041.0);
}

TEST_F(Pauses, OneStartsWhenTheClockStoppedThoughTheOldLifeLingered) {
  go_idle(10 * second, second);
  now += 2 * second;
  take_over(40 * millisecond);
  EXPECT_EQ(pause_ms(), 2040.0);
}

TEST_F(Pauses, OneStartsWhenTheOldLifeEndedThoughTheClockRanOn) {
  go_idle(10 * second, second);
  actor.inputs.running_ns += 2 * second;
  take_over(2 * second);
  EXPECT_EQ(pause_ms(), 2000.0);
}

}  // namespace
}  // namespace perdure::lab::check
