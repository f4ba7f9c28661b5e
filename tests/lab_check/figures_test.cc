#include "lab/check/figures/figures.h"

#include <gmock/gmock.h>

#include "tests/lab_check/stage.h"

namespace perdure::lab::check {
namespace {

using trace::Op;

/// 10,000 calls a second from time 0, each answered in a millisecond.
std::vector<Timing> steady_calls(Time until) {
  std::vector<Timing> timings;
  for (Time due = 0; due < until; due += millisecond / 10) {
    timings.push_back(
        {.due = due, .answered = due + millisecond, .succeeded = true, .server_running = true});
  }
  return timings;
}

/// Changes `count` calls in a row, the first of them due at `from`.
void spoil(std::vector<Timing>& timings, Time from, std::size_t count, auto change) {
  std::ranges::for_each(std::span(timings).subspan(from / (millisecond / 10), count), change);
}

void slow_down(Timing& timing) { timing.answered += 50 * millisecond; }

TEST(GoodStretch, StartsAtOnceIfOnlyOneCallInAHundredIsSlow) {
  auto timings = steady_calls(40 * second);
  spoil(timings, 5 * second, 25, slow_down);
  EXPECT_EQ(first_good_stretch(timings, second), second);
}

TEST(GoodStretch, StartsAfterTheLastSlowWindow) {
  auto timings = steady_calls(40 * second);
  spoil(timings, 5 * second, 26, slow_down);
  EXPECT_EQ(first_good_stretch(timings, second), 5 * second + 1);
}

TEST(GoodStretch, StartsAfterTheLastWindowWithTooManyErrors) {
  auto timings = steady_calls(40 * second);
  spoil(timings, 5 * second, 126, [](Timing& timing) { timing.succeeded = false; });
  EXPECT_EQ(first_good_stretch(timings, second), 5 * second + 1);
}

TEST(GoodStretch, IgnoresTroubleAfterThirtySecondsAndServersThatAreDown) {
  auto timings = steady_calls(40 * second);
  spoil(timings, 32 * second, 1000, slow_down);
  spoil(timings, 5 * second, 1000, [](Timing& timing) { timing = {.due = timing.due}; });
  EXPECT_EQ(first_good_stretch(timings, second), second);
}

/// One process that comes back from a site restart on another machine, and then runs on.
class Restart : public ::testing::Test, public Stage {
 public:
  Restart() : Stage(1) {}

  nlohmann::ordered_json figures_after_probe(const Reply& reply, int load_s = 31) {
    Actor actor = start(0);
    restart_site(20 * second);
    evidence.run.resume_from = now;
    now += second;
    actor = restore(actor, 1);
    learn_of_resume(actor);
    const Sent probe = issue(actor, {.op = Op::probe, .server = ledger, .handle = 3});
    sleep(actor, 497 * millisecond);
    step(actor, {.flags = trace::Step::ready});
    sleep(actor, 499 * millisecond);
    deliver(actor, serve(probe, reply));

    evidence.run.steady = {now, now + 30 * second};
    for (int i = 0; i < 10 * load_s; ++i) {
      call(actor, {.op = Op::read, .flags = trace::Issue::offered, .server = storage}, {{0}});
      sleep(actor, 98 * millisecond);
    }
    evidence.run.load.until = now;
    step(actor, {.flags = trace::Step::drained});
    const History history(evidence);
    return figures_of(history, Measurements(history));
  }
};

TEST_F(Restart, TheClockStopsAtTheLastCondition) {
  const auto figures = figures_after_probe({{2, 1}});
  EXPECT_EQ(figures["resume"]["restored_s"], 1.0);
  EXPECT_EQ(figures["resume"]["ready_s"], 1.5);
  EXPECT_EQ(figures["resume"]["first_ready_s"], 1.5);
  EXPECT_EQ(figures["resume_s"], 2.0);
  EXPECT_EQ(figures["back_s"], 2.0);
  EXPECT_EQ(figures["p99_after_ms"], 1.0);
  EXPECT_EQ(figures["failovers"], 1);
  EXPECT_EQ(figures["calls_per_s"], 10.0);
  EXPECT_EQ(figures["call_p99_ms"], 1.0);
  EXPECT_EQ(figures["calls_in_flight"], 0.01);
  EXPECT_EQ(figures["processes_per_machine"].dump(), R"({"least":0,"most":1})");
}

TEST_F(Restart, TheClockNeedsThirtySecondsOfLoadToStop) {
  const auto figures = figures_after_probe({{2, 1}}, 29);
  EXPECT_TRUE(figures["resume_s"].is_null());
  EXPECT_TRUE(figures["p99_after_ms"].is_null());
  EXPECT_EQ(figures["resume"]["at_least_s"], 2.0);
}

TEST_F(Restart, AnErrorIsNoAnswerToAProbe) {
  EXPECT_TRUE(figures_after_probe({.error = EIO})["resume_s"].is_null());
}

TEST(SlowCalls, AreListedByWhereTheyCameFromAndWent) {
  Stage stage(1);
  stage.evidence.run.load.from = stage.now;
  Actor actor = stage.start(0);
  for (const Time wait : {60, 10, 300, 70}) {
    const Sent read =
        stage.issue(actor, {.op = Op::read, .flags = trace::Issue::offered, .server = storage});
    stage.sleep(actor, wait * millisecond);
    stage.deliver(actor, stage.serve(read, {{0}}));
  }
  stage.evidence.run.stalls = {{"disk", {stage.now - (30 * millisecond), stage.now}, {"machine-2"}},
                               {"cpu", {0, stage.now}, {"machine-1"}}};
  const History history(stage.evidence);

  EXPECT_EQ(slow_windows_of(history, 0).dump(),
            R"({"count":2,"by_stalls":1,"machines":"machine-0=2"})");
  EXPECT_EQ(slow_calls_of(history),
            "due_s\tslow_calls\tfrom_machines\tto_machines\tto_servers\tduring_stalls\n"
            "0.00\t2\tmachine-0=2\tmachine-2=2\tstorage-0=2\t\n"
            "0.25\t1\tmachine-0=1\tmachine-2=1\tstorage-0=1\tmachine-2:disk=1\n");
}

/// One process, which offers 100 calls a second. Its rack is lost for 5 s, so it resumes on another
/// machine. About 20 s later it stops there, and comes back to the first.
class Return : public ::testing::Test, public Stage {
 public:
  Return() : Stage(1) {
    evidence.run.faults.push_back({"power_cut", now, now + 5 * second, {"machine-0"}});
    evidence.run.resume_from = now;
    evidence.run.return_from = now + 5 * second;
    come_back(actor, 1, second);
    work(19 * second);
  }

  void work(Time length) {
    for (const Time until = now + length; now < until;) {
      call(actor, {.op = Op::read, .flags = trace::Issue::offered, .server = storage}, {{0}});
      sleep(actor, 8 * millisecond);
    }
  }

  void come_back(Actor checkpoint, std::uint32_t machine, Time pause, Time probe_late = 0) {
    now += pause;
    // The recorder notices the end of the life before a little late.
    evidence.lives[0].back().closed = now + 10 * millisecond;
    actor = restore(checkpoint, machine);
    learn_of_resume(actor);
    const Sent probe = issue(actor, {.op = Op::probe, .server = ledger, .handle = 3});
    sleep(actor, probe_late);
    deliver(actor, serve(probe, {{2, 1}}));
    step(actor, {.flags = trace::Step::ready});
  }

  nlohmann::ordered_json figures() {
    work(35 * second);
    evidence.run.load.until = now;
    step(actor, {.flags = trace::Step::drained});
    const History history(evidence);
    return figures_of(history, Measurements(history));
  }

  Actor actor = start(0);
};

TEST_F(Return, AShortMoveStopsNoClockAndHasFiguresOfItsOwn) {
  come_back(actor, 0, 100 * millisecond);
  const auto figures = this->figures();
  EXPECT_EQ(figures["resume_s"], 1.004);
  EXPECT_EQ(figures["rack_return_s"], 0.0);
  EXPECT_EQ(figures["moves"].dump(),
            R"({"count":1,"pause_p50_ms":100.0,"pause_max_ms":100.0,"back_p50_ms":103.0,)"
            R"("back_max_ms":103.0,"last_s":15.108})");
}

// So does a failover whose cause the lab does not know, and only this tells the two apart.
TEST_F(Return, OneThatReplaysItsLastStepsWasDown) {
  const Actor checkpoint = actor;
  step(actor);
  evidence.lives[0].back().closed = now;
  now += 100 * millisecond;
  actor = restore(checkpoint, 0);
  step(actor);
  learn_of_resume(actor);
  step(actor, {.flags = trace::Step::ready});

  const auto figures = this->figures();
  EXPECT_TRUE(figures["moves"].is_null());
  EXPECT_EQ(figures["rack_return"]["processes"], 1);
}

TEST_F(Return, ALaterTimeDownDelaysBackButNotTheFirstReadiness) {
  evidence.run.return_from.reset();
  come_back(actor, 0, 2 * second);

  const auto figures = this->figures();
  EXPECT_EQ(figures["resume"]["first_ready_s"], 1.004);
  EXPECT_GT(figures["back_s"], 22.0);
}

TEST_F(Return, AProcessThatCameBackAndMovedBeforeTheLastStepIsBack) {
  come_back(actor, 0, 100 * millisecond);
  work(second);
  evidence.run.resume_from = now;
  evidence.run.return_from.reset();

  EXPECT_EQ(figures()["back_s"], 0.0);
}

TEST_F(Return, AMoveMayEndAStepInTheVeryInstantOfItsResume) {
  now += 100 * millisecond;
  evidence.lives[0].back().closed = now;
  actor = restore(actor, 0);
  step(actor);
  learn_of_resume(actor);
  std::vector<Message>& messages = evidence.lives[0].back().messages;
  messages.front().time = messages.back().time;
  step(actor, {.flags = trace::Step::ready});

  EXPECT_EQ(figures()["moves"]["count"], 1);
}

TEST_F(Return, TheProbesOfADrainAreNoPartOfAMoveJustBeforeIt) {
  work(20 * second);
  come_back(actor, 0, 10 * millisecond);
  work(900 * millisecond);
  evidence.run.load.until = now;
  const Sent probe = issue(actor, {.op = Op::probe, .server = ledger, .handle = 3});
  sleep(actor, 200 * millisecond);
  deliver(actor, serve(probe, {{2, 1}}));
  step(actor, {.flags = trace::Step::drained});

  const History history(evidence);
  const auto figures = figures_of(history, Measurements(history));
  EXPECT_EQ(figures["moves"]["back_max_ms"], 13.0);
  EXPECT_EQ(figures["rack_return_s"], 0.0);
}

TEST_F(Return, TheCallsThatAMovePutsOffSpoilItsWindows) {
  come_back(actor, 0, 400 * millisecond);
  const auto figures = this->figures();
  EXPECT_EQ(figures["resume"]["probed_s"], 1.004);
  EXPECT_EQ(figures["moves"]["count"], 1);
  EXPECT_GT(figures["resume_s"], 20.0);
  EXPECT_GT(figures["rack_return_s"], 15.0);
}

TEST_F(Return, ALongMoveIsATimeDown) {
  come_back(actor, 0, second);
  const auto figures = this->figures();
  EXPECT_EQ(figures["resume"]["probed_s"], 1.004);
  EXPECT_EQ(figures["rack_return"]["answered_s"], 0.0);
  EXPECT_EQ(figures["rack_return"]["probed_s"], 16.008);
  EXPECT_EQ(figures["rack_return"]["first_ready_s"], 0.0);
  EXPECT_TRUE(figures["moves"].is_null());
}

TEST_F(Return, SoIsAMoveAfterWhichAHandleIsSlowToAnswer) {
  come_back(actor, 0, 0, second);
  EXPECT_EQ(figures()["rack_return"]["probed_s"], 16.008);
}

TEST_F(Return, SoIsAMoveThatGoesBackToAnEarlierStep) {
  const Actor checkpoint = actor;
  step(actor);
  come_back(checkpoint, 0, 0);
  EXPECT_EQ(figures()["rack_return"]["probed_s"], 15.009);
}

TEST_F(Return, SoIsAMoveOffAMachineThatAFaultStruck) {
  evidence.run.faults.push_back({"pause", now, now + millisecond, {"machine-1"}});
  come_back(actor, 0, millisecond);
  EXPECT_EQ(figures()["rack_return"]["probed_s"], 15.009);
}

}  // namespace
}  // namespace perdure::lab::check
