#include "process/calls/call_table.h"

#include <gmock/gmock.h>

#include "perdure/ops.h"
#include "process/upgrade/upgrade_point.h"

namespace perdure::process {
namespace {

calls::Operation operation(std::uint32_t code) {
  calls::Operation made;
  made.set_code(code);
  return made;
}

class Calls : public ::testing::Test {
 protected:
  void answer(Call& call, const calls::Outcome& outcome) {
    Entry::Answered answered;
    answered.set_outcome(outcome.SerializeAsString());
    table.answer(call, answered);
  }

  HandleId attach() {
    Call& call =
        table.add(table.prepare(SavedCall::SERVER, "ledger-0", operation(PERDURE_OP_ATTACH)));
    calls::Outcome outcome;
    outcome.mutable_opened()->set_object(1);
    answer(call, outcome);
    return *call.answer.opened;
  }

  ProcessId process = ProcessId::random();
  KnownServers servers;
  CallTable table{process, servers, {}};
};

TEST_F(Calls, AWriteTakesASequenceNumberAndAReadNamesTheWriteBeforeIt) {
  const HandleId handle = attach();

  EXPECT_EQ(table.prepare(handle, operation(PERDURE_OP_BALANCE))->decode_request().sequence(), 0);
  EXPECT_EQ(table.prepare(handle, operation(PERDURE_OP_TRANSFER))->decode_request().sequence(), 1);
  EXPECT_EQ(table.prepare(handle, operation(PERDURE_OP_BALANCE))->decode_request().sequence(), 1);
  EXPECT_EQ(table.prepare_close(handle)->decode_request().sequence(), 2);
}

TEST_F(Calls, AnImageKeepsTheShortestTermOfTheLeasesThatWereGranted) {
  const HandleId handle = attach();
  for (const auto& [term, error] : {std::pair(9s, 0), {4s, 0}, {1s, EAGAIN}, {7s, 0}}) {
    const calls::Operation acquire =
        calls::make_operation(PERDURE_OP_LEASE_ACQUIRE, {Duration(term).count()}, {"name"});
    answer(table.add(table.prepare(handle, acquire)), calls::refusal(error));
  }
  Image image;
  Checkpoint checkpoint;
  servers.save(image, checkpoint);

  KnownServers restored;
  restored.restore(image, checkpoint);

  EXPECT_EQ(restored.shortest_lease_term(), 4s);
}

TEST_F(Calls, ARestoredTableKeepsItsRequestsAndIssuesTheSameNextOnes) {
  const HandleId handle = attach();
  const CallId pending = table.add(table.prepare(handle, operation(PERDURE_OP_TRANSFER))).id;

  CallTable restored(process, servers, table.save());

  EXPECT_EQ(restored.find(pending)->request, table.find(pending)->request);
  const Call& next = table.add(table.prepare(handle, operation(PERDURE_OP_TRANSFER)));
  const Call& again = restored.add(restored.prepare(handle, operation(PERDURE_OP_TRANSFER)));
  EXPECT_EQ(again.fingerprint, next.fingerprint);
  EXPECT_EQ(again.id, next.id);
}

TEST_F(Calls, ARestoredDequeueStillHasItsMessageAndSoHoldsOffAnUpgrade) {
  Call& call = table.add(table.prepare(attach(), operation(PERDURE_OP_DEQUEUE_WAIT)));
  answer(call, calls::success({7}, {"tour"}));
  UpgradePoint point({}, [] {});
  point.on_arrival();

  CallTable restored(process, servers, table.save());

  const HandleId spare = restored.add_handle_like(*restored.find(call.id));
  EXPECT_EQ(restored.handles().at(spare).object(), 1);
  EXPECT_FALSE(point.is_reached(restored, false));
  restored.erase(call.id);
  EXPECT_TRUE(point.is_reached(restored, false));
}

TEST_F(Calls, AStaleHandleRefusesLaterCallsWithAKnownOutcome) {
  const HandleId handle = attach();
  answer(table.add(table.prepare(handle, operation(PERDURE_OP_TRANSFER))), calls::refusal(ESTALE));

  const CallPtr later = table.prepare(handle, operation(PERDURE_OP_TRANSFER));

  EXPECT_TRUE(later->is_answered);
  EXPECT_EQ(later->answer.outcome.error(), ESTALE);
  EXPECT_FALSE(later->answer.outcome.effect_unknown());
  EXPECT_FALSE(table.prepare_close(handle));
}

TEST_F(Calls, ARefusalThatSparesItsHandleFailsNoOtherCall) {
  const HandleId handle = attach();
  calls::Outcome refusal = calls::refusal(ESTALE);
  refusal.set_spares_handle(true);

  answer(table.add(table.prepare(handle, operation(PERDURE_OP_TRANSFER))), refusal);

  EXPECT_FALSE(table.prepare(handle, operation(PERDURE_OP_TRANSFER))->is_answered);
  EXPECT_TRUE(table.prepare_close(handle));
}

TEST_F(Calls, ARecordThatIsUsedAgainKeepsNothingOfItsLastCall) {
  const HandleId handle = attach();
  Call* first =
      &table.add(table.prepare(handle, calls::make_operation(PERDURE_OP_OPEN, {0}, {"x"})));
  first->timed_out = first->forgotten = true;
  calls::Outcome outcome = calls::success({1}, {"secret"});
  outcome.mutable_opened()->set_object(2);
  answer(*first, outcome);
  table.erase(first->id);

  Call& second = table.add(table.prepare(handle, operation(PERDURE_OP_TRANSFER)));

  ASSERT_EQ(&second, first);
  EXPECT_FALSE(second.is_answered || second.timed_out || second.forgotten ||
               second.leaves_no_trace);
  EXPECT_THAT(second.decode_request().operation().strings(), ::testing::IsEmpty());
  answer(second, {});
  EXPECT_EQ(second.answer.outcome.ByteSizeLong(), 0);
  EXPECT_FALSE(second.answer.opened);
}

TEST_F(Calls, TooManyCallsAreRefusedBeforeTheyHaveANumber) {
  const HandleId handle = attach();
  while (table.check_room()) table.add(table.prepare(handle, operation(PERDURE_OP_TRANSFER)));

  EXPECT_EQ(table.calls().size(), outside::calls_max);
  EXPECT_EQ(table.check_room().error().code, EAGAIN);
}

TEST_F(Calls, AServerThatIsAwayTakesNoRoomFromAnother) {
  const HandleId handle = attach();
  while (table.check_room()) table.add(table.prepare(handle, operation(PERDURE_OP_TRANSFER)));

  EXPECT_FALSE(table.check_room_at(SavedCall::SERVER, &servers["ledger-0"], 0));
  EXPECT_TRUE(table.check_room_at(SavedCall::SERVER, &servers["queue-0"], 1 << 20));
  EXPECT_TRUE(table.check_room_at(SavedCall::SYNC, nullptr, 0));
}

TEST_F(Calls, ClosesTakeNoRoomEvenAtTheirOwnServer) {
  const HandleId root = attach();
  while (table.check_room()) {
    const HandleId handle = table.add_handle_like(root);
    table.add(table.prepare_close(handle));
  }

  EXPECT_TRUE(table.check_room_at(SavedCall::SERVER, &servers["ledger-0"], 0));
}

TEST_F(Calls, ASmallCallIsNotRefusedForTheBytesOfOthers) {
  const HandleId handle = attach();
  calls::Operation large = operation(PERDURE_OP_ENQUEUE);
  large.add_strings(std::string(1 << 20, 'x'));
  while (table.check_room()) table.add(table.prepare(handle, large));

  EXPECT_FALSE(table.check_room_at(SavedCall::SERVER, &servers["ledger-0"], 1 << 20));
  EXPECT_TRUE(table.check_room_at(SavedCall::SERVER, &servers["ledger-0"], 10));
}

}  // namespace
}  // namespace perdure::process
