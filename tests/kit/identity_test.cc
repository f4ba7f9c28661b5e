#include "calls/channel.h"
#include "servers/queue/queue.h"
#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

struct Identity : LedgerTest {
  /// Leaves the server stopped, with a folder that lacks one confirmed transfer.
  void lose_a_transfer() {
    const ScratchFolder backup;
    std::filesystem::copy(ledger.folder, backup.path());
    life.call(root, transfer(30));
    ledger.stop();
    std::filesystem::remove_all(ledger.folder);
    std::filesystem::copy(backup.path(), ledger.folder);
  }
};

TEST_F(Identity, HandleOutlivesRestartsWithNoReopening) {
  ledger.restart();
  ledger.restart();

  EXPECT_THAT(life.call(root, make_operation(PERDURE_OP_PROBE)), HasNumbers(3, 1));
}

TEST_F(Identity, ClientsPositionStopsAnOldCopyForGood) {
  lose_a_transfer();
  ledger.restart();

  Life bystander(node);
  const CallId call = bystander.start_attach(ledger.name);
  world.run_for(10s);

  EXPECT_FALSE(bystander.answered(call));
  ASSERT_TRUE(ledger.fatal);
  EXPECT_THAT(ledger.fatal->message, HasSubstr("perdure server rebind ledger-0"));
  ledger.stop();
  EXPECT_THAT(ledger.try_start().error().message, HasSubstr("old copy"));
}

TEST_F(Identity, GapInAHandleStopsAnOldCopyThatNobodyElseRemembers) {
  lose_a_transfer();
  ledger.restart();
  Node rebooted(world);
  Life resumed(rebooted, life.next_life());

  const CallId call = resumed.start(root, transfer(1));
  world.run_for(10s);

  EXPECT_FALSE(resumed.answered(call));
  EXPECT_TRUE(ledger.fatal);
  EXPECT_EQ(balance_on_disk("b"), 0);
}

TEST_F(Identity, ACallerThatWentBackToBeforeItsCloseDoesNotStopASoundServer) {
  Handle checkpoint = root;
  life.call(root, make_operation(PERDURE_OP_CLOSE));
  life.settle(root, true);
  world.run_for(10s);
  Node rebooted(world);
  Life resumed(rebooted, life.next_life());

  const CallId call = resumed.start(checkpoint, transfer(1));
  world.run_for(10s);

  EXPECT_THAT(resumed.mismatches, ElementsAre(call));
  ASSERT_FALSE(ledger.fatal);
  EXPECT_EQ(balance_on_disk("b"), 0);
}

TEST_F(Identity, TheRuntimesOperationsAreRefusedWithTheWaitBitAndKeepTheirPlace) {
  for (const std::uint32_t code :
       {PERDURE_OP_END_PROCESS, PERDURE_OP_ATTACH, PERDURE_OP_CLOSE, PERDURE_OP_STAND_BY}) {
    EXPECT_THAT(life.call(root, make_operation(code | PERDURE_OP_WAIT_BIT)), FailsWith(EINVAL));
    EXPECT_THAT(life.call(root, transfer(1)), Succeeds());
    ASSERT_FALSE(ledger.fatal);
  }
}

TEST_F(Identity, NameServiceIsVouchedOnlyPositionsOnTheLineage) {
  names::Position position = world.names.entry(ledger.name).position();
  position.set_commit(ledger.audit().size());
  world.names.frozen = true;
  ledger.restart();
  EXPECT_TRUE(world.names.last_registration.on_lineage(position));

  position.set_nonce(position.nonce() + 1);
  EXPECT_FALSE(world.names.last_registration.on_lineage(position));
  world.run_for(1s);

  EXPECT_TRUE(ledger.fatal);
}

TEST_F(Identity, AReplicaThatLagsDoesNotCondemnAServerThatWasAdmitted) {
  names::Position original = world.names.entry(ledger.name).position();
  original.set_commit(ledger.audit().size() + 100);
  ledger.restart();

  EXPECT_TRUE(world.names.last_registration.on_lineage(original));
  EXPECT_THAT(life.call(root, transfer(1)), Succeeds());

  names::Position rival = world.names.entry(ledger.name).position();
  rival.set_nonce(rival.nonce() + 1);
  EXPECT_FALSE(world.names.last_registration.on_lineage(rival));
}

TEST_F(Identity, RefusalByTheNameServiceStopsTheServer) {
  world.names.last_registration.on_refused({ESTALE, "another volume is bound"});
  const CallId call = life.start(root, transfer(1));
  world.run_for(10s);

  EXPECT_EQ(ledger.fatal->message, "another volume is bound");
  EXPECT_FALSE(life.answered(call));
}

TEST_F(Identity, RebindKeepsTheDataAndMakesOldHandlesStale) {
  lose_a_transfer();
  const CallId read = life.start(root, balance("a"));
  const CallId write = life.start(root, transfer(1));

  ledger.rebind();

  EXPECT_THAT(life.wait(write), FailsWith(ESTALE));
  EXPECT_TRUE(life.wait(write).effect_unknown());
  EXPECT_FALSE(life.wait(read).effect_unknown());
  ledger.restart();
  EXPECT_THAT(life.call(root, balance("a")), FailsWith(ESTALE));
  Handle fresh = life.attach(ledger.name);
  EXPECT_THAT(life.call(fresh, balance("a")), HasNumbers(100));
  EXPECT_EQ(ledger.count("kit_completions"), 0);
}

TEST_F(Identity, AnotherServersFolderIsRefused) {
  ledger.stop();

  ledger.name = "ledger-9";
  EXPECT_THAT(ledger.try_start().error().message, HasSubstr("the data of ledger-0"));
  ledger.name = "ledger-0";
  ledger.open = servers::open_queue;
  EXPECT_THAT(ledger.try_start().error().message, HasSubstr("of a ledger server"));
}

}  // namespace
}  // namespace perdure::testing
