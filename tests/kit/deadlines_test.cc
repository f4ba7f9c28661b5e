#include <deque>

#include "calls/gate.h"
#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

/// A caller whose transfers may run for as long as the test vouches for them.
struct Deadlines : LedgerTest, calls::Sender {
  void start(const calls::Operation& operation, bool is_guarded) {
    calls::Request request;
    request.set_process(life.caller.process.bytes());
    request.set_handle(root.id.value());
    request.set_sequence(calls::is_read(operation) ? root.sequence : ++root.sequence);
    *request.mutable_capability() = root.capability;
    *request.mutable_operation() = operation;
    if (is_guarded) request.mutable_operation()->add_guards();
    calls::Rpc& rpc = rpcs.emplace_back();
    rpc.request = request.SerializeAsString();
    rpc.index_request();
    gate->admit(rpc, *route, {});
  }

  void on_answer(calls::Rpc& rpc, calls::Answer::Kind kind) override {
    if (kind == calls::Answer::LATE) return gate->take_back(rpc);
    EXPECT_EQ(kind, calls::Answer::OUTCOME);
    outcomes.emplace_back().ParseFromString(rpc.reply);
    gate->retire(rpc, {});
  }

  std::optional<Instant> vouch_for(calls::Rpc& rpc) override {
    rpc.is_void = is_lost;
    if (is_lost) return Instant::max();
    return world.loop().now() <= sure_until ? std::optional(sure_until) : std::nullopt;
  }

  void vouch(Duration life_left) {
    sure_until = world.loop().now() + life_left;
    gate->look_again();
  }

  void SetUp() override {
    gate.emplace(world.loop(), *node.client, life.caller, *this, false);
    route.emplace(gate->make_route(ledger.name));
  }

  Instant sure_until;
  bool is_lost = false;
  std::vector<Outcome> outcomes;
  std::deque<calls::Rpc> rpcs;
  std::optional<calls::Route> route;
  std::optional<calls::Gate> gate;
};

TEST_F(Deadlines, ALateWriteAndTheCallsBehindItRunInOrderOnceItIsVouchedForAgain) {
  vouch(0s);
  start(transfer(1), true);
  start(transfer(2), false);
  start(balance("b"), false);
  world.run_for(1min);
  EXPECT_EQ(balance_on_disk("b"), 0);

  vouch(1s);
  world.run_for(1s);

  EXPECT_THAT(outcomes, ElementsAre(HasNumbers(1, 99, 1), HasNumbers(2, 97, 3), HasNumbers(3)));
}

TEST_F(Deadlines, AWriteThatWaitedForItsServerDoesNotRunOnceItsLockIsLost) {
  ledger.stop();
  vouch(5s);
  start(transfer(1), true);
  world.run_for(10s);
  is_lost = true;

  ledger.restart();
  world.run_for(10s);

  EXPECT_THAT(outcomes, ElementsAre(FailsWith(ECANCELED)));
  EXPECT_EQ(balance_on_disk("b"), 0);
}

TEST_F(Deadlines, AWriteThatRanInTimeKeepsItsOutcome) {
  node.tap.lose_replies = true;
  vouch(1s);
  start(transfer(1), true);
  world.run_for(2s);

  node.tap.reset_links();
  world.run_for(10s);

  EXPECT_THAT(outcomes, ElementsAre(HasNumbers(1, 99, 1)));
}

TEST_F(Deadlines, ACommandsWriteDoesNotRunOnceItsLifeIsOver) {
  // It is over before the write arrives, and the command never hears that.
  life.session->set_write_life(1ns);
  node.tap.lose_replies = true;
  const CallId late = life.start(root, transfer(1));
  world.run_for(2s);
  EXPECT_EQ(balance_on_disk("b"), 0);

  node.tap.reset_links();

  EXPECT_THAT(life.wait(late), HasNumbers(1, 99, 1));
}

TEST_F(Deadlines, AWriteThatNobodyVouchesForCanBeCancelled) {
  start(transfer(1), true);
  world.run_for(1s);

  gate->cancel(rpcs.front(), {});
  world.run_for(1s);

  EXPECT_THAT(outcomes, ElementsAre(FailsWith(ECANCELED)));
}

}  // namespace
}  // namespace perdure::testing
