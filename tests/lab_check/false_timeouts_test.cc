// A false timeout fails a run if it is surely the runtime's fault, or if the scenario forbids any.

#include <gmock/gmock.h>

#include "tests/lab_check/stage.h"

namespace perdure::lab::check {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr trace::Issue probe{.op = trace::Op::probe, .server = ledger, .handle = 3};

class FalseTimeouts : public ::testing::Test, public Stage {
 public:
  FalseTimeouts() : Stage(1), actor(start(0)) {
    evidence.run.faults.push_back({"restart_servers", now, now, {}, {"ledger-0"}});
    begin_incarnation(disk(ledger));
  }

  /// Of a run in which a call times out this long after its server's launch.
  std::set<std::string> verdict(Time after) {
    sleep(actor, after - 2 * second);
    const Sent sent = issue(actor, probe);
    sleep(actor, 2 * second);
    deliver(actor, {.call = sent.issue.call, .flags = trace::Outcome::timed_out});
    deliver(actor, serve(sent, {{1, 2}}));
    step(actor, {.flags = trace::Step::drained});
    return broken();
  }

  Actor actor;
};

TEST_F(FalseTimeouts, OneOnAServerThatNoCallHasReachedForLongBreaksP12) {
  EXPECT_THAT(verdict(8 * second), ElementsAre("P12"));
}

TEST_F(FalseTimeouts, TheServerMayOnlyBeSlowToStart) {
  EXPECT_THAT(verdict(4 * second), IsEmpty());
}

TEST_F(FalseTimeouts, OneThatHasAnsweredMayHaveStalled) {
  call(actor, probe, {{1, 2}});
  EXPECT_THAT(verdict(8 * second), IsEmpty());
}

TEST_F(FalseTimeouts, ItsDatabaseMayBeRecovering) {
  evidence.run.has_databases = true;
  EXPECT_THAT(verdict(8 * second), IsEmpty());
}

TEST_F(FalseTimeouts, AScenarioMayForbidAll) {
  evidence.run.forbids_false_timeouts = true;
  call(actor, probe, {{1, 2}});
  EXPECT_THAT(verdict(4 * second), ElementsAre("P12"));
}

TEST_F(FalseTimeouts, ThatLeavesTrueOnesAlone) {
  evidence.run.forbids_false_timeouts = true;
  evidence.run.faults.push_back({"pause", now + 7 * second, now + 8 * second, {}, {"ledger-0"}});
  EXPECT_THAT(verdict(8 * second), IsEmpty());
}

/// The command that starts a stopped, replicated server has just been given.
class StartCommand : public FalseTimeouts {
 public:
  StartCommand() {
    evidence.run.forbids_false_timeouts = true;
    evidence.run.names_replicas = 1;
    evidence.run.replicated.insert("ledger-0");
    evidence.run.faults.back().kind = "stop_servers";
  }

  void stop_names(Time from, Time until) {
    evidence.run.faults.push_back({"stop_servers", now + from, now + until, {}, {"names-0"}});
  }
};

TEST_F(StartCommand, ItsServerIsOffWhileTheNameServiceIsAway) {
  stop_names(0, 3 * second);
  stop_names(3200 * millisecond, 9 * second);
  EXPECT_THAT(verdict(8 * second), IsEmpty());
}

TEST_F(StartCommand, ButNotOnceThatHasReturned) {
  stop_names(0, 5 * second);
  EXPECT_THAT(verdict(8 * second), ElementsAre("P12"));
}

TEST_F(StartCommand, NorIfItLeavesLater) {
  stop_names(2 * second, 9 * second);
  EXPECT_THAT(verdict(8 * second), ElementsAre("P12"));
}

TEST_F(StartCommand, APinnedServerStartsWithoutIt) {
  evidence.run.replicated.clear();
  stop_names(0, 9 * second);
  EXPECT_THAT(verdict(8 * second), ElementsAre("P12"));
}

}  // namespace
}  // namespace perdure::lab::check
