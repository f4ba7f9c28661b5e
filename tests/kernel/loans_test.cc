// The waits and starts that a stub serves without the kernel.

#include <gmock/gmock.h>

#include <csignal>

#include "tests/kernel/run.h"

namespace perdure::testing {
namespace {

using Lending = TimedOutside::Lending;
using State = kernel::Kernel::State;

std::unique_ptr<Run> start(const std::string& scenario, Lending lending) {
  auto run = std::make_unique<Run>(std::vector{program("loans"), scenario});
  run->outside.lending = lending;
  return run;
}

/// Runs it again from the first one's log, in which no start is kept and no wait takes time.
void expect_replay_of(const Run& first, const Outcome& outcome) {
  const auto second = start(first.spec.arguments(1), Lending::from_log);
  second->outside.log = first.outside.log;
  EXPECT_EQ(second->finish(), outcome);
  EXPECT_EQ(second->traps, first.traps);
}

TEST(Dozing, TimedWaitsEndOnTimeWithoutATrapAndAreReplayed) {
  const auto run = start("waits", Lending::afresh);

  const Outcome outcome = run->finish();

  ASSERT_EQ(outcome.status, 0) << outcome.output;
  const auto idle = start("none", Lending::afresh);
  idle->finish();
  // There are 20 waits of each kind.
  EXPECT_LT(run->traps.size(), idle->traps.size() + 15);
  expect_replay_of(*run, outcome);
}

TEST(Dozing, AWaitThatSomethingInTheImageEndsIsLeftToTheKernel) {
  EXPECT_EQ(start("busy-waits", Lending::afresh)->finish(), (Outcome{0, "done\n"}));
}

TEST(Dozing, ASleepThatIsRousedCountsFromItsStartInAReplayToo) {
  const auto run = start("long-sleep", Lending::afresh);
  run->on_dozing = [&] {
    EXPECT_EQ(run->kernel().threads().at(0).waits_in, "clock_nanosleep");
    run->outside.elapse(300s);
    return true;
  };
  const Outcome outcome{0, "0 after 1000, with 0 left\n"};

  EXPECT_EQ(run->finish(), outcome);
  expect_replay_of(*run, outcome);
}

TEST(Dozing, ASignalEndsASleepWithWhatIsLeftOfIt) {
  const auto run = start("long-sleep", Lending::afresh);
  run->on_dozing = [&] {
    run->outside.elapse(300s);
    run->kernel().signal(SIGUSR1);
    return true;
  };

  EXPECT_EQ(run->finish(), (Outcome{0, "-1 after 300, with 700 left\n"}));
}

TEST(Dozing, AnInterruptStopsASleepSoThatItCanBeSaved) {
  const auto run = start("long-sleep", Lending::afresh);
  run->on_dozing = [&] {
    run->outside.elapse(300s);
    run->kernel().interrupt();
    return false;
  };
  run->lets_time_pass = false;
  ASSERT_EQ(run->advance(), State::blocked);

  run->crash();
  run->lets_time_pass = true;

  EXPECT_EQ(run->finish(), (Outcome{0, "0 after 1000, with 0 left\n"}));
}

TEST(Heap, ThatKeepsGrowingAndShrinkingGetsZeroedPagesWithoutTraps) {
  const auto calm = start("heap", Lending::never);
  const auto crashing = start("heap", Lending::never);
  crashing->crash_every = 1;

  EXPECT_EQ(calm->finish(), Outcome{});
  EXPECT_EQ(crashing->finish(), Outcome{});

  EXPECT_LT(calm->traps.size(), 200);
  EXPECT_EQ(crashing->traps, calm->traps);
}

TEST(Usage, ThatIsAskedForOftenStillFollowsThePeakOfMemory) {
  const auto run = start("usage", Lending::afresh);

  EXPECT_EQ(run->finish(), Outcome{});
  expect_replay_of(*run, {});
}

TEST(Heap, ThatKeepsGrowingStopsAtAMappingJustPastItsEnd) {
  EXPECT_EQ(start("heap-neighbour", Lending::never)->finish(), Outcome{});
}

TEST(Heap, ThatKeepsGrowingForgetsTheAdviceOnPagesThatItGaveUp) {
  EXPECT_EQ(start("heap-advice", Lending::never)->finish(), Outcome{});
}

TEST(KeptStarts, GoAlongWithTheNextStopAndAreReplayedAsTraps) {
  const auto run = start("starts", Lending::afresh);
  const Outcome done{0, "done\n"};

  EXPECT_EQ(run->finish(), done);

  EXPECT_EQ(run->outside.echoes, 100);
  EXPECT_LT(run->runs, run->traps.size());
  expect_replay_of(*run, done);
}

TEST(KeptStarts, ReachTheKernelThoughTheProgramNeverStopsAgain) {
  const auto run = start("start-and-compute", Lending::afresh);
  run->is_done = [&] {
    run->outside.answer_one();
    return run->outside.echoes == 2;
  };

  EXPECT_EQ(run->advance(), State::ready);
}

}  // namespace
}  // namespace perdure::testing
