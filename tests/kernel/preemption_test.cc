// Probes, and the pre-emptions that a replay finds by them.

#include <gmock/gmock.h>

#include "kernel/preemption/preemption.pb.h"
#include "kernel/preemption/probe_sites.h"
#include "tests/kernel/run.h"

namespace perdure::testing {
namespace {

using namespace std::string_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

class ProbedLoop : public ::testing::TestWithParam<const char*> {};

TEST_P(ProbedLoop, IsPreemptedAtTheSamePassesInAReplayThatIsInterruptedAndRestored) {
  testing::Run first({program("probed"), GetParam()});
  first.outside.ends_turns = true;
  first.interrupt_after = 1ms;
  const Outcome outcome = first.finish();
  ASSERT_EQ(outcome.status, 0);

  testing::Run second({program("probed"), GetParam()});
  second.outside.turn_ends = first.outside.turn_ends;
  second.interrupt_after = 700us;
  second.crash_every = 31;

  EXPECT_EQ(second.finish(), outcome);
  EXPECT_EQ(second.traps, first.traps);
}

INSTANTIATE_TEST_SUITE_P(Preemption, ProbedLoop,
                         ::testing::Values("short", "stateful", "repeating"),
                         [](const auto& loop) { return loop.param; });

int status_after_probes(const char* loop, const char* then) {
  testing::Run run({program("probed"), loop, then});
  run.outside.ends_turns = true;
  return run.finish().status;
}

TEST(Probes, ShowAFaultAtItsOwnAddress) { EXPECT_EQ(status_after_probes("faulting", "fault"), 0); }
TEST(Probes, AllowAJumpIntoTheirMiddle) { EXPECT_EQ(status_after_probes("short", "jump"), 0); }
TEST(Probes, LeaveCodeThatBecomesWritable) {
  EXPECT_EQ(status_after_probes("short", "rewrite"), 0);
}
TEST(Probes, WorkInAChild) { EXPECT_EQ(status_after_probes("stateful", "fork"), 0); }

TEST(Probes, GiveAnotherFingerprintAtAnotherPass) {
  testing::Run first({program("probed"), "short"});
  first.outside.ends_turns = true;
  first.finish();
  testing::Run second({program("probed"), "short"});
  second.outside.turn_ends = first.outside.turn_ends;
  kernel::TurnEnd end;
  auto& [step, how] = *std::ranges::find_if(second.outside.turn_ends, [&](const auto& entry) {
    return end.ParseFromString(entry.second) && end.probe() != 0;
  });
  end.set_passes(end.passes() + 1);
  how = end.SerializeAsString();
  second.is_done = [&, last = step] { return second.traps.size() == last; };

  second.advance();

  EXPECT_EQ(second.traps.at(step - 2), first.traps.at(step - 2));
  EXPECT_NE(second.traps.at(step - 1), first.traps.at(step - 1));
}

/// Code that is never run.
class ProbeSites : public ::testing::Test {
 protected:
  static constexpr guest::Address start = 0x5555'0000'0010;
  /// mov 8(%rsp), %rax
  const std::string load = "\x48\x8b\x44\x24\x08";

  std::vector<guest::Address> sites_in(const std::string& code, int protection = PROT_READ) {
    const guest::Mapping page{start - 0x10, 4096, protection | PROT_EXEC, guest::Placement::fixed};
    space.map_copy(page, std::string(0x10, '\0') + code).value();
    return kernel::find_probe_sites(space, start);
  }

  /// Two loops, one within the other, whose probes are then passed so often in 100 ms.
  std::vector<guest::Address> removals_after(std::uint64_t inner, std::uint64_t outer,
                                             bool is_awaited) {
    kernel::Probes& probes = space.notes.probes;
    probes.plant(space, sites_in(load + "\x75\xf9" + load + "\xeb\xf2"));
    space.probe_budget.on_planted(probes, 0ms);
    stub::ProbeCounters counters{};
    probes.start_counting(counters, nullptr);
    counters.left[0] -= inner;
    counters.left[1] -= outer;
    probes.read_counts(counters);
    space.probe_budget.review(probes, 100ms, is_awaited);
    return space.probe_budget.take_removals(probes, 0);
  }

  Duration spent{};
  std::unique_ptr<guest::Launcher> launcher = guest::Launcher::create().value();
  kernel::Space space{guest::AddressSpace::create(*launcher, {}).value(), spent};
};

TEST_F(ProbeSites, AreNotSoughtPastACall) {
  EXPECT_THAT(sites_in("\xe8\0\0\0\0"s + load + "\xc3"), IsEmpty());
}

TEST_F(ProbeSites, AreNotInGeneratedCode) {
  EXPECT_THAT(sites_in(load + "\xc3"), ElementsAre(start));
  EXPECT_THAT(sites_in(load + "\xc3", PROT_READ | PROT_WRITE), IsEmpty());
}

TEST_F(ProbeSites, AreNotWhereAJumpSkipsALockPrefix) {
  // je 1f; lock; 1: incq 8(%rsp)
  EXPECT_THAT(sites_in("\x74\x01\xf0\x48\xff\x44\x24\x08\xc3"), IsEmpty());
}

TEST_F(ProbeSites, KeepOnlyTheOuterLoopIfThatComesRoundOften) {
  EXPECT_THAT(removals_after(30'000'000, 1000, true), ElementsAre(start));
}

TEST_F(ProbeSites, KeepATightLoopWhileOutputsWaitForTheLog) {
  EXPECT_THAT(removals_after(30'000'000, 1, true), IsEmpty());
}

TEST_F(ProbeSites, GiveUpATightLoopOfAProcessWithNoOutputs) {
  EXPECT_THAT(removals_after(30'000'000, 1, false), ElementsAre(start));
  EXPECT_FALSE(space.probe_budget.allows_planting(1s, false));
  EXPECT_TRUE(space.probe_budget.allows_planting(1s, true));
}

}  // namespace
}  // namespace perdure::testing
