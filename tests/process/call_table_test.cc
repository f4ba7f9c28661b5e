#include "process/life/call_table.h"

#include <gtest/gtest.h>

#include "perdure/ops.h"

namespace perdure::process {
namespace {

calls::Operation operation(std::uint32_t code) {
  calls::Operation made;
  made.set_code(code);
  return made;
}

class Calls : public ::testing::Test {
 protected:
  HandleId attach() {
    Entry::Answered answered;
    const CallId call =
        table.add(table.prepare(SavedCall::SERVER, "ledger-0", operation(PERDURE_OP_ATTACH)));
    answered.set_call(call.value());
    answered.mutable_outcome()->mutable_opened()->set_object(1);
    table.answer(answered);
    return *table.find(call)->answer->opened;
  }

  ProcessId process = ProcessId::random();
  CallTable table{process, {}};
};

TEST_F(Calls, AWriteTakesASequenceNumberAndAReadNamesTheWriteBeforeIt) {
  const HandleId handle = attach();

  EXPECT_EQ(table.prepare(handle, operation(PERDURE_OP_BALANCE)).request->sequence(), 0);
  EXPECT_EQ(table.prepare(handle, operation(PERDURE_OP_TRANSFER)).request->sequence(), 1);
  EXPECT_EQ(table.prepare(handle, operation(PERDURE_OP_BALANCE)).request->sequence(), 1);
  EXPECT_EQ(table.prepare_close(handle)->request->sequence(), 2);
}

TEST_F(Calls, ARestoredTableKeepsItsRequestsAndIssuesTheSameNextOnes) {
  const HandleId handle = attach();
  const CallId pending = table.add(table.prepare(handle, operation(PERDURE_OP_TRANSFER)));

  CallTable restored(process, table.save());

  EXPECT_EQ(restored.find(pending)->request->SerializeAsString(),
            table.find(pending)->request->SerializeAsString());
  const Call next = table.prepare(handle, operation(PERDURE_OP_TRANSFER));
  EXPECT_EQ(restored.prepare(handle, operation(PERDURE_OP_TRANSFER)).fingerprint, next.fingerprint);
  EXPECT_EQ(restored.add(next), table.add(next));
}

TEST_F(Calls, AStaleHandleRefusesLaterCallsWithAKnownOutcome) {
  const HandleId handle = attach();
  Entry::Answered stale;
  stale.set_call(table.add(table.prepare(handle, operation(PERDURE_OP_TRANSFER))).value());
  stale.mutable_outcome()->set_error(ESTALE);
  table.answer(stale);

  const Call later = table.prepare(handle, operation(PERDURE_OP_TRANSFER));

  EXPECT_EQ(later.answer.value().outcome.error(), ESTALE);
  EXPECT_FALSE(later.answer->outcome.effect_unknown());
  EXPECT_FALSE(table.prepare_close(handle));
}

TEST_F(Calls, TooManyCallsAreRefusedBeforeTheyHaveANumber) {
  const HandleId handle = attach();
  while (table.check_room()) table.add(table.prepare(handle, operation(PERDURE_OP_TRANSFER)));

  EXPECT_EQ(table.calls().size(), outside::calls_max);
  EXPECT_EQ(table.check_room().error().code, EAGAIN);
}

}  // namespace
}  // namespace perdure::process
