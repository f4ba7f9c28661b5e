#include "calls/outbox.h"

#include <gmock/gmock.h>

#include <deque>

#include "sim/loop.h"
#include "tests/calls/unconnected_client.h"

namespace perdure::calls {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Not;

class Outboxes : public ::testing::Test {
 protected:
  Outboxes() { outbox.rewind("volume"); }

  Route& add_caller(std::string name) {
    callers.push_back({ProcessId{callers.size(), 1}, std::move(name), ShardId{3}, Ballot{300}});
    return routes.emplace_back(client.channel_to("server"), callers.back(), sender);
  }

  void add(Route& route, int count, std::size_t payload_bytes = 0) {
    while (count-- > 0) {
      Rpc& rpc = calls.emplace_back();
      testing::set_request(rpc, PERDURE_OP_APPEND, 1, calls.size(), "volume", payload_bytes);
      rpc.route = &route;
      rpc.stage = Rpc::Stage::gated;
      outbox.add(rpc);
    }
  }

  ToServer compose(bool force_settles = false) {
    std::string bytes;
    outbox.compose(bytes, force_settles);
    ToServer message;
    EXPECT_TRUE(message.ParseFromString(bytes));
    EXPECT_EQ(encode(message), bytes);
    return message;
  }

  std::vector<std::string> next_senders() {
    std::vector<std::string> names;
    for (const ToServer message = compose(); const Call& call : message.calls()) {
      names.push_back(call.process_name());
    }
    return names;
  }

  sim::Chance chance{1};
  sim::Clock clock;
  sim::Latency latency;
  sim::Loop loop{clock, chance, latency};
  testing::UnconnectedClient client{loop};
  testing::NotingSender sender;
  std::deque<Caller> callers;
  std::deque<Route> routes;
  std::deque<Rpc> calls;
  Outbox outbox;
};

TEST_F(Outboxes, ANewCallLeavesAtOnceThoughOthersHaveABacklog) {
  for (int count = 0; count < 100; ++count) add(add_caller("behind"), 50);
  outbox.rewind("volume");
  EXPECT_GT(compose().calls_size(), credit_min / 2);
  ASSERT_FALSE(outbox.has_work(false));

  add(add_caller("new"), 1);

  EXPECT_THAT(next_senders(), ElementsAre("new"));
}

TEST_F(Outboxes, ANewCallLeavesAtOnceThoughAnotherCallerSendsLargeOnes) {
  add(add_caller("large"), 20, 1 << 20);
  compose();
  ASSERT_FALSE(outbox.has_work(false));

  add(add_caller("new"), 1);

  EXPECT_THAT(next_senders(), ElementsAre("new"));
}

TEST_F(Outboxes, NewCallsDoNotStarveABacklog) {
  add(add_caller("behind"), 100);
  compose();
  for (int count = 0; count < 200; ++count) add(add_caller("new"), 1);
  ASSERT_TRUE(outbox.on_receipt(1, credit_min));

  EXPECT_THAT(next_senders(), Contains("behind").Times(credit_min / 2));
}

TEST_F(Outboxes, BacklogsTakeTurnsAndEachKeepsItsOrderOnANewConnection) {
  add(add_caller("one"), 3);
  add(add_caller("two"), 2);
  compose();
  outbox.remove(calls[0]);

  outbox.rewind("volume");

  std::vector<std::uint64_t> sequences;
  for (const ToServer message = compose(); const Call& call : message.calls()) {
    sequences.push_back(call.request().sequence());
  }
  EXPECT_THAT(sequences, ElementsAre(2, 4, 3, 5));
}

TEST_F(Outboxes, ASettleReplacesItsHandlesLastAndIsRepeatedUntilItsMessageIsFinished) {
  for (const std::uint64_t sequence : {1, 2}) {
    outbox.settle({ProcessId{1, 2}, ShardId{3}, Ballot{4}, HandleId{5}, sequence});
  }
  EXPECT_FALSE(outbox.has_work(false));
  compose(true);
  outbox.rewind("volume");

  const ToServer again = compose(true);
  ASSERT_EQ(again.settles_size(), 1);
  EXPECT_EQ(again.settles(0).sequence(), 2);
  ASSERT_TRUE(outbox.on_receipt(1, credit_min));
  outbox.rewind("volume");
  EXPECT_THAT(compose(true).settles(), IsEmpty());
}

TEST_F(Outboxes, AfterARefusalThoseThatHaveHadNoTurnGoFirst) {
  for (int count = 0; count < 40; ++count) add(add_caller(fmt::format("payer-{}", count)), 1);
  ASSERT_THAT(next_senders(), Not(Contains("payer-39")));

  outbox.rewind_after_refusal();

  EXPECT_THAT(next_senders(), Contains("payer-39"));
}

TEST_F(Outboxes, AndBeforeThemTheCallsThatNeedNoRoom) {
  for (int count = 0; count < 100; ++count) add(add_caller("payer"), 1);
  Rpc& renewal = calls.emplace_back();
  testing::set_request(renewal, PERDURE_OP_LEASE_RENEW, 1, 1);
  renewal.route = &add_caller("holder");
  renewal.stage = Rpc::Stage::gated;
  outbox.add(renewal);
  compose();

  outbox.rewind_after_refusal();

  EXPECT_EQ(next_senders().front(), "holder");
}

}  // namespace
}  // namespace perdure::calls
