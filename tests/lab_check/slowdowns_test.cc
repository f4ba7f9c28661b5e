// A slow machine excuses the age of checkpoints, and nothing else.

#include <gmock/gmock.h>

#include <cerrno>

#include "tests/lab_check/stage.h"

namespace perdure::lab::check {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using trace::Op;

constexpr trace::Issue probe{.op = Op::probe, .server = ledger, .handle = 3};
constexpr trace::Issue acquire{.op = Op::lease_acquire, .server = ledger, .handle = 3};

class Slowdown : public ::testing::TestWithParam<const char*>, public Stage {
 public:
  Slowdown() : Stage(1), actor(start(0)), began(now) {}

  /// With every machine slow from the start until `until`.
  std::set<std::string> verdict(Time until) {
    step(actor, {.flags = trace::Step::drained});
    evidence.run.faults.push_back(
        {GetParam(), began, until, {"machine-0", "machine-1", "machine-2"}});
    return broken();
  }
  std::set<std::string> verdict() { return verdict(now); }

  void crash_and_restore(const Actor& checkpoint) {
    restart_site(second);
    actor = restore(checkpoint);
    learn_of_resume(actor);
  }

  void answer_after(Time time) {
    const Sent sent = issue(actor, probe);
    sleep(actor, time);
    deliver(actor, serve(sent, {{1, static_cast<std::int64_t>(disk(ledger).starts.size())}}));
  }

  Actor actor;
  Time began;
};

TEST_P(Slowdown, ExcusesAnOldCheckpoint) {
  sleep(actor, 40 * second);
  report_checkpoint(35);
  const Time slow_until = now;
  step(actor, {.flags = trace::Step::drained});
  EXPECT_THAT(broken(), ElementsAre("P3"));
  evidence.run.faults.push_back({GetParam(), began, slow_until, {"machine-0"}});
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_P(Slowdown, ExcusesNoOldCheckpointLongAfterIt) {
  sleep(actor, 40 * second);
  report_checkpoint(35);
  EXPECT_THAT(verdict(began + 15 * second), ElementsAre("P3"));
}

TEST_P(Slowdown, ExcusesNoOldRestorePointLongAfterIt) {
  began = now + second;
  sleep(actor, 30 * second);
  const Actor checkpoint = actor;
  step(actor);
  sleep(actor, 11 * second);
  step(actor);
  crash_and_restore(checkpoint);
  EXPECT_THAT(verdict(began + second), ElementsAre("P3"));
}

TEST_P(Slowdown, ExcusesNoRestoreFromBeforeAReportedCheckpoint) {
  const Actor checkpoint = actor;
  step(actor);
  sleep(actor, 2 * second);
  step(actor);
  sleep(actor, 2 * second);
  report_checkpoint(1);
  crash_and_restore(checkpoint);
  EXPECT_THAT(verdict(), ElementsAre("P3"));
}

TEST_P(Slowdown, MovesNoDeadline) {
  answer_after(31 * second);
  EXPECT_THAT(verdict(), ElementsAre("P9"));
}

TEST_P(Slowdown, ExcusesNoLateCallAfterARestart) {
  crash_and_restore(actor);
  answer_after(31 * second);
  EXPECT_THAT(verdict(), ElementsAre("P10", "P9"));
}

TEST_P(Slowdown, ExcusesNoLateCallBeforeARestart) {
  answer_after(31 * second);
  sleep(actor, second);
  crash_and_restore(actor);
  EXPECT_THAT(verdict(), ElementsAre("P10"));
}

TEST_P(Slowdown, ExcusesNoRefusal) {
  call(actor, {.op = Op::read, .server = storage, .handle = 2, .size = 500}, {.error = EIO});
  EXPECT_THAT(verdict(), ElementsAre("P9"));
}

TEST_P(Slowdown, ExcusesNoLackOfSpace) {
  call(actor, {.op = Op::open_file, .server = storage, .handle = 1, .opens = 2}, {.error = ENOSPC});
  EXPECT_THAT(verdict(), ElementsAre("P5"));
}

TEST_P(Slowdown, ExcusesNoStaleHandle) {
  call(actor, probe, {.error = ESTALE});
  EXPECT_THAT(verdict(), ElementsAre("P7"));
}

TEST_P(Slowdown, ExcusesNoMissingTimeout) {
  evidence.run.faults.push_back({"pause", now, now + 10 * second, {}, {"ledger-0"}});
  answer_after(10 * second);
  EXPECT_THAT(verdict(), ElementsAre("P12"));
}

TEST_P(Slowdown, LengthensNoLease) {
  call(actor, acquire, {{1}});
  sleep(actor, 14 * second);
  call(actor, {.op = Op::lease_renew, .server = ledger, .handle = 3, .token = 1}, {});
  EXPECT_THAT(verdict(), ElementsAre("P13"));
}

INSTANTIATE_TEST_SUITE_P(, Slowdown,
                         ::testing::Values("slow_disk", "stall_disk", "slow_cpu", "slow_link",
                                           "lossy_link", "cut_between"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace perdure::lab::check
