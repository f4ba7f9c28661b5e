// A server that starts while every names replica is stopped has its deadline from their return.

#include <gmock/gmock.h>

#include "tests/lab_check/stage.h"

namespace perdure::lab::check {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class NamesStopped : public ::testing::Test, public Stage {
 public:
  NamesStopped() : Stage(1) { evidence.run.names_replicas = 3; }

  /// The replicas are away for 35 s from the call. A later fault keeps P9 out of it.
  std::set<std::string> verdict(int replicas, bool restarts, Time answered_after) {
    Actor actor = start(0);
    for (int i = 0; i < replicas; ++i) {
      evidence.run.faults.push_back(
          {"stop_servers", now, now + 35 * second, {}, {"names-" + std::to_string(i)}});
    }
    if (restarts) {
      evidence.run.faults.push_back({"restart_servers", now, now, {}, {"ledger-0"}});
      begin_incarnation(disk(ledger));
    }
    const Sent sent = issue(actor, {.op = trace::Op::probe, .server = ledger, .handle = 3});
    sleep(actor, answered_after);
    deliver(actor, serve(sent, {{1, restarts ? 2 : 1}}));
    evidence.run.faults.push_back({"step_clock", now, now, {"machine-1"}});
    step(actor, {.flags = trace::Step::drained});
    return broken();
  }
};

TEST_F(NamesStopped, AServerThatStartsMeanwhileMayAnswerAfterTheirReturn) {
  EXPECT_THAT(verdict(3, true, 36 * second), IsEmpty());
}

TEST_F(NamesStopped, ItMustAnswerWithinTheDeadlineOfTheirReturn) {
  EXPECT_THAT(verdict(3, true, 66 * second), ElementsAre("P10"));
}

TEST_F(NamesStopped, OneThatRanAllAlongMayNotWaitForThem) {
  EXPECT_THAT(verdict(3, false, 36 * second), ElementsAre("P10"));
}

TEST_F(NamesStopped, NoneMayWaitWhileOneReplicaRuns) {
  EXPECT_THAT(verdict(2, true, 36 * second), ElementsAre("P10"));
}

}  // namespace
}  // namespace perdure::lab::check
