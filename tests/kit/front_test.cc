#include "kit/core/front.h"

#include <gmock/gmock.h>

#include "sim/loop.h"

namespace perdure::kit {
namespace {

struct FakeLink final : io::Link {
  void start(Events given) override { events = std::move(given); }
  void send(std::string_view message) override {
    EXPECT_LE(message.size(), io::message_bytes_max);
    last_sent.ParseFromString(std::string(message));
    answers += last_sent.answers_size();
  }
  std::size_t backlog_bytes() const override { return backlog; }

  Events events;
  calls::ToClient last_sent;
  std::size_t backlog = 0;
  int answers = 0;
};

struct FrontTest : ::testing::Test, io::Port {
  io::Address address() const override { return {}; }
  Hold serve(std::string, std::function<void(std::unique_ptr<io::Link>)> given) override {
    accept = std::move(given);
    return {};
  }

  FakeLink& connect(const std::string& first_message) {
    auto owned = std::make_unique<FakeLink>();
    FakeLink& link = *owned;
    accept(std::move(owned));
    link.events.on_message(first_message);
    return link;
  }

  static std::string call_with_hello(std::uint64_t connection) {
    calls::ToServer message;
    message.mutable_hello()->set_connection(connection);
    message.add_calls();
    return message.SerializeAsString();
  }

  std::function<void(std::unique_ptr<io::Link>)> accept;
  int wakes = 0;
  Lineage lineage{{}, {}};
  sim::Chance chance{1};
  sim::Clock clock;
  sim::Latency latency;
  sim::Loop loop{clock, chance, latency};
  Front front{loop, *this, Identity(), lineage, {.on_work = [this] { ++wakes; }}};
};

TEST_F(FrontTest, ClientThatDoesNotReadItsRepliesDelaysOnlyItself) {
  FakeLink& slow = connect(call_with_hello(1));
  connect(call_with_hello(2));
  slow.backlog = io::message_bytes_max;
  const auto from = [](std::uint64_t number) {
    using ::testing::Field;
    return ::testing::ElementsAre(
        Field(&Arrival::header, Field(&Arrival::Header::connection_number, number)));
  };
  EXPECT_THAT(front.take(), from(2));

  slow.backlog = 0;
  wakes = 0;
  slow.events.on_drained();

  EXPECT_EQ(wakes, 1);
  EXPECT_THAT(front.take(), from(1));
}

TEST_F(FrontTest, ARenewalBehindUnsentRepliesIsMadeKnown) {
  FakeLink& slow = connect(call_with_hello(1));
  slow.backlog = io::message_bytes_max;
  calls::ToServer message;
  *message.add_calls()->mutable_request()->mutable_operation() =
      calls::make_operation(PERDURE_OP_LEASE_RENEW, {7});
  const Instant arrived_at = loop.now();
  slow.events.on_message(message.SerializeAsString());
  clock.run_for(1min);

  EXPECT_TRUE(front.take().empty());
  const std::vector<Renewal> renewals = front.take_renewals();

  ASSERT_EQ(renewals.size(), 1);
  EXPECT_EQ(renewals[0].token, 7);
  EXPECT_EQ(renewals[0].made_at, arrived_at);
  EXPECT_EQ(renewals[0].heard_at, loop.now());
}

TEST_F(FrontTest, ManyLargeAnswersTakeSeveralMessages) {
  FakeLink& reader = connect(call_with_hello(1));
  for (int count = 1; count < 64; ++count) reader.events.on_message(call_with_hello(1));
  const std::string outcome = [] {
    calls::Outcome large;
    large.add_strings(std::string(1 << 20, 'r'));
    return large.SerializeAsString();
  }();
  Replies replies;
  for (Arrival& call : front.take()) replies.answer(call, calls::Answer::OUTCOME, outcome);

  front.gather(replies);
  front.send();

  EXPECT_EQ(reader.answers, 64);
}

TEST_F(FrontTest, ClientThatIgnoresItsCreditIsRefused) {
  FakeLink& greedy = connect(call_with_hello(1));
  for (int count = 0; count < 2000; ++count) greedy.events.on_message(call_with_hello(1));

  EXPECT_THAT(greedy.last_sent.refusal(), ::testing::HasSubstr("credit"));
  EXPECT_TRUE(front.take().empty());
}

TEST_F(FrontTest, NothingRunsAfterGarbageOrWithoutAHello) {
  FakeLink& garbled = connect("\xff\xff\xff");
  garbled.events.on_message(call_with_hello(1));
  const FakeLink& rude = connect(call_with_hello(0));

  EXPECT_THAT(garbled.last_sent.refusal(), ::testing::HasSubstr("malformed"));
  EXPECT_THAT(rude.last_sent.refusal(), ::testing::HasSubstr("hello"));
  EXPECT_TRUE(front.take().empty());
}

TEST_F(FrontTest, APingTellsHowMuchWasDoneForOtherClients) {
  connect(call_with_hello(1));
  Arrivals arrivals = front.take();
  FakeLink& queueing = connect(call_with_hello(2));
  Replies replies;
  replies.acknowledge(arrivals.front());
  front.gather(replies);

  queueing.events.on_message("");

  EXPECT_EQ(queueing.last_sent.worked(), 1);
  EXPECT_EQ(queueing.last_sent.finished(), 0);
}

}  // namespace
}  // namespace perdure::kit
