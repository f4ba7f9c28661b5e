// Clock reads in loops, and the patches that rdtsc gets.

#include <gmock/gmock.h>

#include "tests/kernel/run.h"

namespace perdure::testing {
namespace {

using Lending = TimedOutside::Lending;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;

constexpr std::string_view patched =
    "plain jumps\nbeside_data jumps\nwith_core jumps\namid_state jumps\n";

TEST(Counters, AreReadWithFewTrapsAndReplayedExactly) {
  testing::Run first({program("counters"), "often"});
  first.outside.lending = Lending::afresh;

  const Outcome outcome = first.finish();

  EXPECT_EQ(outcome.status, 0);
  EXPECT_THAT(outcome.output,
              StartsWith(fmt::format("{}before_loop traps\nbefore_jump traps\n", patched)));
  // It makes 218,000 calls.
  EXPECT_LT(first.traps.size(), 1000);
  testing::Run second({program("counters"), "often"});
  second.outside.lending = Lending::from_log;
  second.outside.log = first.outside.log;
  EXPECT_EQ(second.finish(), outcome);
  EXPECT_EQ(second.traps, first.traps);
}

TEST(Counters, KeepTheirPatchesThroughCrashesAndAFork) {
  testing::Run run({program("counters"), "briefly"});
  run.crash_every = 1;

  EXPECT_EQ(run.finish(),
            (Outcome{0, fmt::format("{}before_loop jumps\nbefore_jump traps\n", patched)}));
}

TEST(Counters, CanBePatchedRightAfterOneThatIsNot) {
  testing::Run run({program("counters"), "neighbours"});

  EXPECT_EQ(run.finish(), (Outcome{0, "after_another jumps\n"}));
}

TEST(Counters, AreNotPatchedInTheReplayOfAnEarlierRelease) {
  testing::Run run({program("counters"), "briefly"});
  run.emulation = outside::Emulation{3};

  const Outcome outcome = run.finish();

  EXPECT_EQ(outcome.status, 0);
  EXPECT_THAT(outcome.output, Not(HasSubstr("jumps")));
}

TEST(Counters, LetThreadsTakeTurnsWithoutPreemption) {
  testing::Run run({program("counters"), "threads"});
  run.outside.lending = Lending::afresh;

  EXPECT_EQ(run.finish(), (Outcome{0, "plain jumps\n"}));
}

}  // namespace
}  // namespace perdure::testing
