// A successor's replay that was called off is no life of the process, unless it went wrong.

#include <gmock/gmock.h>

#include "lab/check/history/history.h"
#include "tests/lab_check/stage.h"

namespace perdure::lab::check {
namespace {

class Rehearsals : public ::testing::Test, public Stage {
 public:
  Rehearsals() : Stage(1) {}

  void end_last_life(bool is_rehearsal) {
    evidence.lives[0].back().closed = now;
    evidence.lives[0].back().is_rehearsal = is_rehearsal;
  }

  std::size_t lives_after_a_replay_of(trace::Step replayed) {
    Actor actor = start(0);
    step(actor);
    const Actor checkpoint = actor;
    step(actor);
    Actor understudy = restore(checkpoint, 1);
    step(understudy, replayed);
    end_last_life(true);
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

TEST_F(Rehearsals, OneThatMadeOtherCallsStillBreaksP2) {
  Actor actor = start(0);
  Actor understudy = restore(actor, 1);
  step(actor);
  issue(understudy, {.op = trace::Op::probe, .server = ledger, .handle = 3});
  end_last_life(true);
  step(actor, {.flags = trace::Step::drained});
  EXPECT_THAT(broken(), ::testing::Contains("P2"));
}

/// The process has been restored on machine-0 once, from the newer of two checkpoints.
class OldReplays : public Rehearsals {
 public:
  OldReplays() : older(start(0)), newer(older) {
    step(newer);
    restart_site(second);
    Actor actor = restore(newer);
    learn_of_resume(actor);
  }

  void replay_older_and_end(std::uint32_t machine, bool is_rehearsal) {
    Actor actor = restore(older, machine);
    step(actor);
    end_last_life(is_rehearsal);
  }

  std::set<std::string> verdict_after_resume_on(std::uint32_t machine) {
    Actor actor = restore(newer, machine);
    learn_of_resume(actor);
    step(actor, {.flags = trace::Step::drained});
    return broken();
  }

  Actor older;
  Actor newer;
};

TEST_F(OldReplays, AFailedRestoreOnTheOwnerIsJudged) {
  replay_older_and_end(0, false);
  EXPECT_THAT(verdict_after_resume_on(0), ::testing::ElementsAre("P3"));
}

TEST_F(OldReplays, AFailedRestoreOnANewOwnerIsJudged) {
  replay_older_and_end(1, false);
  EXPECT_THAT(verdict_after_resume_on(1), ::testing::ElementsAre("P3"));
}

TEST_F(OldReplays, ASuccessorMayRehearseTwiceAndThenRestoreAfresh) {
  replay_older_and_end(1, true);
  replay_older_and_end(1, true);
  EXPECT_THAT(verdict_after_resume_on(1), ::testing::IsEmpty());
}

/// The run ends while the process replays, short of a journal write that was acknowledged.
class UnfinishedReplays : public Rehearsals {
 public:
  UnfinishedReplays() : checkpoint(start(0)) {
    Actor actor = checkpoint;
    step(actor);
    const Sent sent = call(actor, {.op = trace::Op::journal, .size = 256}, {{256}});
    evidence.journals[0].bytes = sent.payload();
    restart_site(second);
  }

  Actor replay_one_step() {
    Actor actor = restore(checkpoint);
    step(actor);
    return actor;
  }

  Actor checkpoint;
};

TEST_F(UnfinishedReplays, UndoNothing) {
  replay_one_step();
  restart_site(second);
  replay_one_step();
  EXPECT_THAT(broken(), ::testing::ElementsAre("P9"));
}

TEST_F(UnfinishedReplays, ExcuseNoLossFromTheFinalJournal) {
  replay_one_step();
  evidence.journals[0].bytes.clear();
  EXPECT_THAT(broken(), ::testing::Contains("P1"));
}

TEST_F(UnfinishedReplays, ExcuseNoLifeThatResumedWithoutTheWrite) {
  Actor forgetful = replay_one_step();
  learn_of_resume(forgetful);
  restart_site(second);
  replay_one_step();
  EXPECT_THAT(broken(), ::testing::IsSupersetOf({"P1", "P4"}));
}

}  // namespace
}  // namespace perdure::lab::check
