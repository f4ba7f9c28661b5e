#include "lab/check/figures/lost_leases.h"

#include <gmock/gmock.h>

#include "lab/check/cases/cases.h"
#include "lab/check/properties/properties.h"
#include "tests/lab_check/stage.h"

namespace perdure::lab::check {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using trace::Op;
using enum LostLease::Holder;

constexpr trace::Issue renew{.op = Op::lease_renew, .server = ledger, .handle = 3, .token = 1};
constexpr trace::Issue guarded{.op = Op::transfer, .server = ledger, .handle = 3, .token = 1};

/// A lease of 12 s was granted, and renewed 4 s later.
class LostLeases : public ::testing::Test, public Stage {
 public:
  LostLeases() : Stage(1) {
    call(actor, {.op = Op::lease_acquire, .server = ledger, .handle = 3}, {{1}});
    sleep(actor, 4 * second);
    call(actor, renew, {});
  }

  void refuse(const trace::Issue& issue, Time after, Time wait) {
    sleep(actor, after);
    const Sent sent = this->issue(actor, issue);
    sleep(actor, wait);
    deliver(actor, serve(sent, {.error = ENOLCK}));
  }

  std::vector<LostLease::Holder> holders() {
    const History history(evidence);
    std::vector<LostLease::Holder> holders;
    for (const LostLease& loss : lost_leases(history)) holders.push_back(loss.holder);
    return holders;
  }

  std::string cases() {
    step(actor, {.flags = trace::Step::drained});
    evidence.run.load.until = now;
    const History history(evidence);
    Findings findings;
    check_properties(history, findings);
    return cases_of(history, Measurements(history), findings);
  }

  Actor actor = start(0);
};

TEST_F(LostLeases, ARenewalThatWasStartedInTimeMakesItsHolderTimely) {
  refuse(renew, 11 * second, 9 * second);
  refuse(guarded, 0, 0);
  EXPECT_THAT(holders(), ElementsAre(timely));
}

TEST_F(LostLeases, SoDoesARefusalWithinTheTerm) {
  refuse(guarded, second, second);
  EXPECT_THAT(holders(), ElementsAre(timely));
}

TEST_F(LostLeases, AnotherCallThatWasStartedInTimeDoesNot) {
  refuse(guarded, second, 12 * second);
  EXPECT_THAT(holders(), ElementsAre(late));
}

TEST_F(LostLeases, ARenewalAfterTheTermIsLate) {
  refuse(renew, 13 * second, 0);
  EXPECT_THAT(holders(), ElementsAre(late));
}

TEST_F(LostLeases, OneThatWasDueInTimeWasHeldUp) {
  trace::Issue issue = renew;
  issue.call = actor.next_call++;
  issue.due_ns = actor.inputs.running_ns + 4 * second;
  sleep(actor, 13 * second);
  step(actor, {}, {}, {&issue, 1});
  deliver(actor, serve({{0, issue.call, actor.state}, issue}, {.error = ENOLCK}));
  EXPECT_THAT(holders(), ElementsAre(held_up));
}

TEST_F(LostLeases, AnOutageOfTheServerIsNoPartOfTheTerm) {
  restart_site(20 * second);
  actor = restore(actor);
  learn_of_resume(actor);
  refuse(renew, 4 * second, 0);
  EXPECT_THAT(holders(), ElementsAre(timely));
}

TEST_F(LostLeases, OneThatLapsedOnPurposeIsNotLost) {
  trace::Issue lapsed = guarded;
  lapsed.flags = trace::Issue::lapsed;
  refuse(lapsed, 13 * second, 0);
  EXPECT_THAT(holders(), IsEmpty());
}

TEST_F(LostLeases, TheirCasesTellTheCallsAndTheLogsAroundThem) {
  evidence.logs = {{{now + second, "node-2 has fallen silent"}, {now + 90 * second, "much later"}}};
  refuse(renew, second, 0);
  const std::string text = cases();

  EXPECT_THAT(text, HasSubstr("== P13: plan-0 call 2 (lease renewal on ledger-0, handle 3) lost"));
  EXPECT_THAT(text, HasSubstr("== Lost lease: plan-0 renewed in time, and call 2 was refused"));
  EXPECT_THAT(text, HasSubstr("4.004 (life 0 step 3) call 1 lease renewal ledger-0 handle 3"));
  EXPECT_THAT(text, HasSubstr("renewed in time: 1, on 1 machines.\n  1 at machine-0, which began"));
  EXPECT_THAT(text, HasSubstr("  1 at ledger-0, which began"));
  EXPECT_THAT(text, HasSubstr("life 0 on node-0: steps 0 to 7"));
  EXPECT_THAT(text, HasSubstr("5.005 node-2 has fallen silent"));
  EXPECT_THAT(text, ::testing::Not(HasSubstr("much later")));
}

TEST_F(LostLeases, FalseTimeoutsAndOldCheckpointsHaveCasesToo) {
  const Sent read = issue(actor, {.op = Op::read, .server = storage});
  sleep(actor, 8 * second);
  deliver(actor, {.call = read.issue.call, .flags = trace::Outcome::timed_out});
  deliver(actor, serve(read, {{0}}));
  report_checkpoint(11);
  const std::string text = cases();

  EXPECT_THAT(text, HasSubstr("== False timeout: plan-0 call 2, at 12.007"));
  EXPECT_THAT(text, HasSubstr("saw a timeout"));
  EXPECT_THAT(text, HasSubstr("== P3: plan-0 had no checkpoint"));
  EXPECT_THAT(text, HasSubstr("11.0 at 12.008"));
}

}  // namespace
}  // namespace perdure::lab::check
