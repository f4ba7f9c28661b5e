// An heir replays a process while its owner still runs it, and takes over with no checkpoint.

#include "tests/lab_check/followers.h"

#include <gmock/gmock.h>

#include "lab/check/history/history.h"

namespace perdure::lab::check {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

TEST_F(Followers, MayStartBeforeCheckpointsThatTheirOwnerGoesOnToTake) {
  work(12 * second);
  follow(checkpoint_of_age(3 * second));
  work(15 * second);
  report_checkpoint(1);
  work(second);
  take_over();
  EXPECT_THAT(verdict(), IsEmpty());
}

TEST_F(Followers, MayMissACheckpointThatCameAsTheyWereRestored) {
  work(12 * second);
  const Actor checkpoint = checkpoint_of_age(5 * second);
  report_checkpoint(0);
  work(second);
  follow(checkpoint);
  take_over();
  EXPECT_THAT(verdict(), IsEmpty());
}

TEST_F(Followers, MayNotMissOneThatWasReportedAnIntervalBefore) {
  work(12 * second);
  const Actor checkpoint = checkpoint_of_age(2 * second);
  report_checkpoint(0);
  work(6 * second);
  follow(checkpoint);
  take_over();
  EXPECT_THAT(verdict(), ElementsAre("P3"));
}

TEST_F(Followers, MayNotStartFromACheckpointThatIsTooOld) {
  work(12 * second);
  follow(checkpoint_of_age(11 * second));
  take_over();
  EXPECT_THAT(verdict(), ElementsAre("P3"));
}

TEST_F(Followers, MayNotResumeShortOfAReportedCheckpoint) {
  work(3 * second);
  follow(checkpoint_of_age(second));
  work(3 * second);
  report_checkpoint(0);
  work(millisecond);
  take_over(0, /*steps_lost=*/10);
  EXPECT_THAT(verdict(), ElementsAre("P3"));
}

TEST_F(Followers, MayNotUndoMoreThanTwoIntervalsEvenIfNothingWasReported) {
  work(3 * second);
  follow(checkpoint_of_age(second));
  work(12 * second);
  take_over(0, /*steps_lost=*/110);
  EXPECT_THAT(verdict(), ElementsAre("P3"));
}

TEST_F(Followers, DoNotHideTheAgeOfTheirOwnersCheckpoint) {
  work(5 * second);
  follow(checkpoint_of_age(second));
  work(10 * second);
  report_checkpoint(11);
  work(millisecond);
  take_over();
  EXPECT_THAT(verdict(), ElementsAre("P3"));
}

TEST_F(Followers, TakeOverTheAgeOfTheLastCheckpoint) {
  work(8 * second);
  follow(checkpoint_of_age(4 * second));
  take_over();
  work(7 * second);
  report_checkpoint(11);
  EXPECT_THAT(verdict(), ElementsAre("P3"));
}

TEST_F(Followers, MayMisdateItForTwoIntervalsIfAClockWasStepped) {
  evidence.run.faults.push_back({"step_clock", now, now, {"machine-0"}});
  work(25 * second);
  follow(checkpoint_of_age(4 * second));
  take_over();
  work(second);
  report_checkpoint(605);
  EXPECT_THAT(broken(), ElementsAre("P9")) << "it has yet to drain";

  work(10 * second);
  report_checkpoint(615);
  EXPECT_THAT(verdict(), ElementsAre("P3"));
}

TEST_F(Followers, ThatGoLiveAreJudgedEvenIfTheirAdoptionWasNeverMarked) {
  work(2 * second);
  follow(checkpoint_of_age(second));
  take_over();
  life_of(actor).is_rehearsal = true;
  life_of(actor).adopted.reset();
  work(12 * second);
  report_checkpoint(11);
  EXPECT_THAT(verdict(), ElementsAre("P3"));
}

TEST_F(Followers, ThatCrashShowTheAgeOfACheckpointFromBeforeTheMove) {
  work(8 * second);
  const Actor checkpoint = checkpoint_of_age(4 * second);
  follow(checkpoint);
  take_over();
  work(7 * second);
  crash_and_replay_from(checkpoint);
  EXPECT_THAT(verdict(), ElementsAre("P3"));
}

TEST_F(Followers, DoNotLetALaterRestoreGoBackBeforeAReportedCheckpoint) {
  work(2 * second);
  const Actor checkpoint = checkpoint_of_age(second);
  follow(checkpoint);
  work(2 * second);
  report_checkpoint(0);
  work(millisecond);
  take_over();
  crash_and_replay_from(checkpoint);
  EXPECT_THAT(verdict(), ElementsAre("P3"));
}

TEST_F(Followers, AreNoFollowersOnceAFaultHasStruckTheOwner) {
  work(3 * second);
  const Actor checkpoint = checkpoint_of_age(2 * second);
  report_checkpoint(0);
  evidence.run.faults.push_back({"pause", now, now + second, {"machine-0"}});
  now += 100 * millisecond;
  follow(checkpoint);
  take_over();
  EXPECT_THAT(verdict(), ElementsAre("P3"));
}

TEST_F(Followers, DoNotGiveAWaitingCallMoreTimeByTakingOver) {
  work(second);
  const Sent sent = issue(actor, {.op = trace::Op::probe, .server = ledger, .handle = 3});
  work(second);
  follow(checkpoint_of_age(second));
  work(20 * second);
  take_over();
  work(20 * second);
  deliver(actor, serve(sent, {{2, 1}}));
  // P9 counts only from the last fault.
  evidence.run.faults.push_back({"pause", now + second, now + 2 * second, {"machine-1"}});
  work(3 * second);
  EXPECT_THAT(verdict(), ElementsAre("P10"));
}

TEST_F(Followers, ComeAfterALifeThatTheirOwnerStartedMeanwhile) {
  work(2 * second);
  follow(checkpoint_of_age(second));
  work(2 * second);
  crash_and_replay_from(checkpoint_of_age(second));
  work(second);
  take_over();

  EXPECT_THAT(verdict(), IsEmpty());
  EXPECT_TRUE(History(evidence).processes[0].lives.back().is_follower);
}

}  // namespace
}  // namespace perdure::lab::check
