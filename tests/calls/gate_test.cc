#include "calls/gate.h"

#include <gmock/gmock.h>

#include <deque>
#include <ranges>

#include "sim/loop.h"
#include "tests/calls/unconnected_client.h"

namespace perdure::calls {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class OutputGate : public ::testing::Test {
 protected:
  OutputGate() { route.emplace(gate.make_route("server")); }

  /// Calls are numbered from 1.
  Rpc& admit(std::uint32_t code, std::uint64_t causes = 0, std::uint64_t handle = 1) {
    Rpc& rpc = calls.emplace_back();
    rpc.id = CallId{calls.size()};
    if ((code & PERDURE_OP_READ_BIT) == 0) ++sequence;
    testing::set_request(rpc, code, handle, sequence);
    gate.admit(rpc, *route, Mark{causes});
    return rpc;
  }

  /// True if the result's commit is waited for.
  bool answer(Rpc& rpc, std::uint64_t result) {
    if (rpc.is_in_outbox()) rpc.route->channel.withdraw(rpc);
    return gate.retire(rpc, Mark{result});
  }

  /// In the order in which they passed.
  [[nodiscard]] std::vector<std::uint64_t> released() const {
    std::vector<std::uint64_t> order(
        std::ranges::max(calls | std::views::transform(&Rpc::ticket)).value());
    for (const Rpc& rpc : calls) {
      if (rpc.ticket != Ticket{}) order.at(rpc.ticket.value() - 1) = rpc.id.value();
    }
    return order;
  }

  sim::Chance chance{1};
  sim::Clock clock;
  sim::Latency latency;
  sim::Loop loop{clock, chance, latency};
  testing::UnconnectedClient client{loop};
  testing::NotingSender sender;
  std::deque<Rpc> calls;
  std::uint64_t sequence = 0;
  std::optional<Route> route;
  Gate gate{loop, client, {}, sender, true};
};

TEST_F(OutputGate, AWriteLeavesOnlyOnceItsCausesAreCommitted) {
  admit(PERDURE_OP_APPEND, 5);
  gate.on_committed(Mark{4});
  EXPECT_THAT(released(), IsEmpty());

  gate.on_committed(Mark{5});

  EXPECT_THAT(released(), ElementsAre(1));
}

TEST_F(OutputGate, ABarPassesFromAnAbandonedTakeToTheReturnOfItsMessage) {
  Rpc& take = admit(PERDURE_OP_TAKE_WAIT);
  gate.bar_once_out(take);
  admit(PERDURE_OP_TAKE);
  admit(PERDURE_OP_QUEUE_LENGTH, 0, 2);

  answer(take, 5);
  Rpc& release = admit(PERDURE_OP_RELEASE, 5, 3);
  gate.bar_now(release);
  clock.run_for(1s);
  gate.on_committed(Mark{5});
  EXPECT_THAT(released(), ElementsAre(1, 4));

  answer(release, 6);
  clock.run_for(1s);
  EXPECT_EQ(released().size(), 4);
}

TEST_F(OutputGate, ABarPassesFromAbandonedTakesToTheCloseThatReturnsTheirMessages) {
  Rpc& first = admit(PERDURE_OP_TAKE_WAIT);
  Rpc& second = admit(PERDURE_OP_TAKE);
  gate.bar_once_out(first);
  gate.bar_once_out(second);
  admit(PERDURE_OP_TAKE, 0, 2);
  Rpc& close = admit(PERDURE_OP_CLOSE, 5);

  answer(first, 5);
  clock.run_for(1s);
  answer(second, 5);
  clock.run_for(1s);
  gate.on_committed(Mark{5});
  EXPECT_THAT(released(), ElementsAre(1, 2, 4));

  answer(close, 6);
  clock.run_for(1s);
  EXPECT_THAT(released(), ElementsAre(1, 2, 4, 3));
}

TEST_F(OutputGate, ACallBehindAWaiterBarsNothingThatMightWakeThat) {
  admit(PERDURE_OP_TAKE_WAIT);
  gate.bar_once_out(admit(PERDURE_OP_TAKE_WAIT));

  admit(PERDURE_OP_ENQUEUE, 0, 2);

  EXPECT_THAT(released(), ElementsAre(1, 3));
}

TEST_F(OutputGate, AHeldRouteLetsNothingOutUntilItIsReleased) {
  EXPECT_TRUE(gate.hold(*route));
  EXPECT_FALSE(gate.hold(*route));
  admit(PERDURE_OP_APPEND, 5);
  admit(PERDURE_OP_READ, 5, 2);
  gate.on_committed(Mark{5});
  clock.run_for(1h);
  EXPECT_THAT(released(), IsEmpty());

  gate.release(*route);

  EXPECT_THAT(released(), ::testing::UnorderedElementsAre(1, 2));
}

TEST_F(OutputGate, AReadNeedsNoCommitButKeepsItsPlaceOnItsHandle) {
  admit(PERDURE_OP_APPEND, 5);
  admit(PERDURE_OP_READ, 5);
  admit(PERDURE_OP_READ, 5, 2);
  EXPECT_THAT(released(), ElementsAre(3));

  gate.on_committed(Mark{5});

  EXPECT_THAT(released(), ElementsAre(3, 1, 2));
}

TEST_F(OutputGate, AWriteWaitsUntilEveryEarlierReadsResultIsCommitted) {
  Rpc& first = admit(PERDURE_OP_READ);
  Rpc& second = admit(PERDURE_OP_READ);
  admit(PERDURE_OP_APPEND, 5);
  EXPECT_TRUE(answer(first, 6));
  gate.on_committed(Mark{6});
  EXPECT_TRUE(answer(second, 7));
  EXPECT_THAT(released(), ElementsAre(1, 2));

  gate.on_committed(Mark{7});

  EXPECT_THAT(released(), ElementsAre(1, 2, 3));
}

TEST_F(OutputGate, AReadThatIsCancelledBeforeItLeavesStillHoldsBackTheNextWrite) {
  Rpc& waiter = admit(PERDURE_OP_DEQUEUE_WAIT, 1);
  Rpc& read = admit(PERDURE_OP_QUEUE_LENGTH, 1);
  admit(PERDURE_OP_ENQUEUE, 2);
  gate.cancel(read, Mark{2});
  gate.on_committed(Mark{2});
  clock.run_for(1ms);
  EXPECT_THAT(sender.answered, ElementsAre(2));
  EXPECT_TRUE(answer(read, 3));
  answer(waiter, 4);
  EXPECT_THAT(released(), ElementsAre(1));

  gate.on_committed(Mark{3});

  EXPECT_THAT(released(), ElementsAre(1, 3));
}

TEST_F(OutputGate, ACloseCancelsWaitersOnceItIsCommittedEvenFromBehindARead) {
  Rpc& waiter = admit(PERDURE_OP_DEQUEUE_WAIT, 1);
  gate.on_committed(Mark{1});
  admit(PERDURE_OP_QUEUE_LENGTH, 1);
  Rpc& next_waiter = admit(PERDURE_OP_DEQUEUE_WAIT, 2);
  admit(PERDURE_OP_CLOSE, 3);
  gate.on_committed(Mark{2});
  EXPECT_FALSE(waiter.is_cancelled);

  gate.on_committed(Mark{3});

  EXPECT_TRUE(waiter.is_cancelled);
  EXPECT_TRUE(next_waiter.is_cancelled);
  EXPECT_THAT(released(), ElementsAre(1));
}

TEST_F(OutputGate, ACancelThatOutlastsItsCallDoesNotTouchTheRecordsNextUse) {
  Rpc& rpc = admit(PERDURE_OP_APPEND, 1);
  gate.on_committed(Mark{1});
  gate.cancel(rpc, Mark{2});
  answer(rpc, 3);
  testing::set_request(rpc, PERDURE_OP_APPEND, 1, 2);
  gate.admit(rpc, *route, Mark{4});

  gate.on_committed(Mark{4});

  EXPECT_TRUE(rpc.is_in_outbox());
  EXPECT_FALSE(rpc.is_cancelled);
}

}  // namespace
}  // namespace perdure::calls
