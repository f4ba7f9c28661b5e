#include "calls/gate.h"
#include "tests/calls/unconnected_client.h"
#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

/// A caller with a log, which takes over the handle `root`.
struct Settling : LedgerTest {
  Settling() {
    route.emplace(gate.make_route(ledger.name));
    node.tap.sent.clear();
  }

  /// Leaves its answer recorded, and not yet committed.
  void write(calls::Operation operation) {
    calls::Request request;
    request.set_process(life.caller.process.bytes());
    request.set_handle(root.id.value());
    request.set_sequence(++root.sequence);
    *request.mutable_capability() = root.capability;
    *request.mutable_operation() = std::move(operation);
    rpc.request = calls::encode(request);
    rpc.index_request();
    gate.admit(rpc, *route, mark = mark.next());
    gate.on_committed(mark);
    ASSERT_TRUE(world.run_until([&] { return rpc.stage == calls::Rpc::Stage::answered; }));
    gate.retire(rpc, mark = mark.next());
  }

  NotingSender sender;
  calls::Rpc rpc;
  calls::Mark mark;
  std::optional<calls::Route> route;
  calls::Gate gate{world.loop(), *node.client, life.caller, sender, true};
};

TEST_F(Settling, RareCallsCostOneMessageEachAndOnlyTheLastSettleGoesAlone) {
  for (int count = 0; count < 5; ++count) {
    write(transfer(1));
    gate.on_committed(mark);
    world.run_for(45s);
  }
  EXPECT_EQ(node.tap.sent.size(), 5);

  world.run_for(10min);

  ASSERT_EQ(node.tap.sent.size(), 6);
  EXPECT_EQ(node.tap.sent[5].settles(0).sequence(), root.sequence);
}

TEST_F(Settling, ACloseIsSettledSoonAfterItsAnswerIsCommittedAndNotBefore) {
  write(make_operation(PERDURE_OP_CLOSE));
  world.run_for(2min);
  EXPECT_EQ(node.tap.sent.size(), 1);

  gate.on_committed(mark);
  world.run_for(6s);

  ASSERT_EQ(node.tap.sent.size(), 2);
  EXPECT_TRUE(node.tap.sent[1].settles(0).closed());
}

}  // namespace
}  // namespace perdure::testing
