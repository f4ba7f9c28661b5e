#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

using Records = LedgerTest;

TEST_F(Records, WriteWhoseReplyWasLostRunsOnce) {
  node.tap.lose_replies = true;
  const CallId call = life.start(root, transfer(30));
  world.run_for(100ms);
  ASSERT_EQ(balance_on_disk("b"), 30);

  node.tap.reset_links();

  EXPECT_THAT(life.wait(call), HasNumbers(1, 70, 30));
  EXPECT_EQ(balance_on_disk("b"), 30);
}

TEST_F(Records, RepeatAfterBothEndsRestartGetsTheOriginalOutcome) {
  Handle checkpoint = root;
  life.call(root, transfer(30));
  ledger.restart();
  Node other(world);
  Life resumed(other, life.next_life());

  EXPECT_THAT(resumed.call(checkpoint, transfer(30)), HasNumbers(1, 70, 30));
  EXPECT_THAT(resumed.call(checkpoint, transfer(5)), HasNumbers(2, 65, 35));
}

TEST_F(Records, RefusalIsRepeatedEvenWhenTheCallWouldNowSucceed) {
  Handle checkpoint = root;
  const auto payment = make_operation(PERDURE_OP_TRANSFER, {10}, {"b", "a"});
  ASSERT_THAT(life.call(root, payment), FailsWith(EDQUOT));
  life.call(root, transfer(50));

  EXPECT_THAT(life.call(checkpoint, payment), FailsWith(EDQUOT));
}

TEST_F(Records, AnotherRequestUnderTheSameIdIsAMismatchAndHasNoEffect) {
  Handle checkpoint = root;
  life.call(root, transfer(30));

  const CallId call = life.start(checkpoint, transfer(31));
  world.run_for(1s);

  EXPECT_THAT(life.mismatches, ElementsAre(call));
  EXPECT_EQ(balance_on_disk("b"), 30);
}

TEST_F(Records, PipelinedCallsApplyInOrderAndAReadSeesNoLaterWrite) {
  life.start(root, transfer(1));
  const CallId read = life.start(root, balance("b"));
  const CallId last = life.start(root, transfer(2));

  EXPECT_THAT(life.wait(last), HasNumbers(2, 97, 3));
  EXPECT_THAT(life.wait(read), HasNumbers(1));
}

TEST_F(Records, ReadThatWouldSeeALaterWriteIsAMismatch) {
  Handle checkpoint = root;
  life.call(root, transfer(1));

  const CallId read = life.start(checkpoint, balance("b"));
  world.run_for(1s);

  EXPECT_THAT(life.mismatches, ElementsAre(read));
}

TEST_F(Records, SettleFreesRecordsButTheWriteStillNeverRunsAgain) {
  Handle checkpoint = root;
  life.call(root, transfer(30));
  life.settle(root);
  life.call(root, transfer(1));
  EXPECT_EQ(ledger.count("kit_completions WHERE outcome IS NOT NULL"), 1);

  const CallId again = life.start(checkpoint, transfer(30));
  world.run_for(1s);

  EXPECT_THAT(life.mismatches, ElementsAre(again));
  EXPECT_EQ(balance_on_disk("b"), 31);
}

TEST_F(Records, ClosedHandleRefusesCallsAndLeavesNothingOnceSettled) {
  life.call(root, make_operation(PERDURE_OP_CLOSE));
  EXPECT_THAT(life.call(root, transfer(1)), FailsWith(EBADF));

  life.settle(root, true);
  world.run_for(10s);

  EXPECT_EQ(ledger.count("kit_completions"), 0);
}

TEST_F(Records, EndingKeepsRecordsUntilItIsSettled) {
  Handle checkpoint = root;
  life.call(root, transfer(30));
  EXPECT_THAT(life.wait(life.end(ledger.name)), Succeeds());
  EXPECT_THAT(life.wait(life.end(ledger.name)), Succeeds());
  EXPECT_THAT(life.call(checkpoint, transfer(30)), HasNumbers(1, 70, 30));

  life.session->settle(ledger.name, HandleId{}, 0, true);
  life.session.reset();
  world.run_for(10s);

  EXPECT_EQ(ledger.count("kit_completions"), 0);
}

TEST_F(Records, ZombieIsFencedEvenAfterTheServerRestarts) {
  Node other(world);
  Life resumed(other, life.next_life());
  Handle same = root;
  resumed.call(same, transfer(1));
  ledger.restart();

  life.start(same, transfer(50));
  world.run_for(1s);

  EXPECT_TRUE(life.fenced);
  EXPECT_EQ(balance_on_disk("b"), 1);
}

TEST_F(Records, SoIsOneWhoseFarewellChangedNothing) {
  ledger.audits = false;
  ledger.restart();
  Handle fresh = life.attach(ledger.name);
  Node other(world);
  Life farewell(other, life.next_life());
  ASSERT_THAT(farewell.wait(farewell.end(ledger.name)), Succeeds());
  ledger.restart();

  life.start(fresh, transfer(50));
  world.run_for(1s);

  EXPECT_TRUE(life.fenced);
  EXPECT_EQ(balance_on_disk("b"), 0);
}

TEST_F(Records, StragglerFromAnOldConnectionIsFencedAfterItsMarkIsFreed) {
  Handle fresh = life.attach(ledger.name);
  life.call(fresh, transfer(30));
  calls::ToServer straggler = node.tap.sent.back();
  *straggler.mutable_hello() = node.tap.sent.front().hello();
  node.tap.reset_links();
  life.call(fresh, make_operation(PERDURE_OP_CLOSE));
  life.settle(fresh, true);
  life.call(root, balance("b"));

  calls::ToClient reply;
  const auto link = world.network().dial(ledger.address(), calls::service_name);
  link->start({.on_message = [&](auto bytes) { reply.ParseFromString(std::string(bytes)); },
               .on_close = [](const Error&) {}});
  link->send(straggler.SerializeAsString());
  world.run_for(1s);

  ASSERT_EQ(reply.answers_size(), 1);
  EXPECT_EQ(reply.answers(0).kind(), calls::Answer::FENCED);
  EXPECT_EQ(balance_on_disk("b"), 30);
}

TEST_F(Records, AlteredCapabilityIsRefused) {
  using calls::Capability;
  const TestServer other(world, "ledger-1", ledger.open);
  const std::string others_mac = life.attach(other.name).capability.mac();
  const std::vector<std::function<void(Capability&)>> alterations = {
      [](Capability& it) { it.set_rights(it.rights() ^ 4); },
      [](Capability& it) { it.set_object(it.object() + 1); },
      [](Capability& it) { it.set_generation(it.generation() + 1); },
      [](Capability& it) { it.mutable_mac()->back() ^= 1; },
      [](Capability& it) { it.mutable_mac()->pop_back(); },
      [](Capability& it) { it.clear_mac(); },
      [&](Capability& it) { it.set_mac(others_mac); },
  };

  for (const auto& alter : alterations) {
    Handle altered = life.attach(ledger.name);
    alter(altered.capability);
    EXPECT_THAT(life.call(altered, transfer(1)), FailsWith(EBADF));
    EXPECT_THAT(life.call(altered, balance("a")), FailsWith(EBADF));
  }
  EXPECT_EQ(balance_on_disk("b"), 0);
}

TEST_F(Records, OversizedOrUnknownWriteIsRefusedAndTheHandleCarriesOn) {
  const std::string huge(PERDURE_BYTES_MAX, 'x');

  EXPECT_THAT(life.call(root, make_operation(PERDURE_OP_OPEN_ACCOUNT, {}, {huge, "x"})),
              FailsWith(EMSGSIZE));
  EXPECT_THAT(life.call(root, make_operation(PERDURE_OP_ENQUEUE)), FailsWith(EOPNOTSUPP));
  EXPECT_THAT(life.call(root, transfer(1)), Succeeds());
}

}  // namespace
}  // namespace perdure::testing
