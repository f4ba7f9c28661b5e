// What becomes of the processes that the first one leaves behind.

#include <gmock/gmock.h>

#include <csignal>

#include "tests/kernel/run.h"

namespace perdure::testing {
namespace {

using State = kernel::Kernel::State;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using Process = testing::Run;

std::vector<std::string> shell(const char* script) { return {"/bin/sh", "-c", script}; }

TEST(Aftermath, ChildrenFinishTheirWorkAndTheStatusIsTheFirstProcesss) {
  Process run(shell("(sleep 5; echo child; (sleep 5; echo grandchild) & exit 9) & exit 3"));
  run.crash_every = 7;
  EXPECT_EQ(run.finish(), (Outcome{3, "child\ngrandchild\n"}));
  EXPECT_THAT(run.outside.reports, ElementsAre(HasSubstr("ended with status 3; waiting for sh")));
}

TEST(Aftermath, ChildrenOutliveACrashOfTheFirstProcess) {
  Process run(shell("(sleep 5; echo child) & kill -TERM $$"));
  EXPECT_EQ(run.finish(), (Outcome{128 + SIGTERM, "child\n"}));
}

TEST(Aftermath, ThoseThatNothingCouldWakeAreAskedToEndAndThenMadeTo) {
  Process run(shell(R"(mkfifo /tmp/f; exec 3<> /tmp/f
                       (trap 'echo asked' TERM; read a <&3; read b <&3; echo not reached) &
                       sleep 1)"));
  run.crash_every = 5;
  EXPECT_EQ(run.finish(), (Outcome{0, "asked\n"}));
  EXPECT_THAT(run.outside.reports, Contains(HasSubstr("nothing could ever wake")));
}

TEST(Aftermath, OneThatAnOperatorHasStoppedWaitsToBeContinued) {
  Process run(shell("(sleep 5; echo child) &"));
  run.lets_time_pass = false;
  ASSERT_EQ(run.advance(), State::blocked);
  run.kernel().signal(SIGSTOP);
  run.kernel().wake();
  ASSERT_EQ(run.advance(), State::blocked);
  run.kernel().signal(SIGCONT);
  run.crash();
  run.lets_time_pass = true;
  EXPECT_EQ(run.finish(), (Outcome{0, "child\n"}));
}

TEST(Aftermath, ADaemonMayWaitForAnOperatorsSignal) {
  Process run(shell(R"(mkfifo /tmp/f; exec 3<> /tmp/f
                       (trap 'echo told' USR1; read a <&3 & wait) &)"));
  run.lets_time_pass = false;
  ASSERT_EQ(run.advance(), State::blocked);
  run.kernel().signal(SIGUSR1);
  run.crash();
  EXPECT_EQ(run.finish(), (Outcome{0, "told\n"}));
}

class Operator : public ::testing::TestWithParam<std::tuple<const char*, int, int>> {};

TEST_P(Operator, EndsThemAllWithOneSignal) {
  const auto [script, signal, status] = GetParam();
  Process run(shell(script));
  run.lets_time_pass = false;
  ASSERT_EQ(run.advance(), State::blocked);
  run.kernel().signal(signal);
  run.crash();
  EXPECT_EQ(run.finish(), (Outcome{status, ""}));
}

INSTANTIATE_TEST_SUITE_P(Aftermath, Operator,
                         ::testing::Values(std::tuple("sleep 99 & wait", SIGTERM, 128 + SIGTERM),
                                           std::tuple("sleep 99 & wait", SIGKILL, 128 + SIGKILL),
                                           std::tuple("sleep 99 & wait", SIGINT, 128 + SIGINT),
                                           std::tuple("sleep 99 & exit 4", SIGINT, 4),
                                           std::tuple("sleep 99 & exit 4", SIGTERM, 4)));

}  // namespace
}  // namespace perdure::testing
