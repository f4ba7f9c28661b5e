#include "calls/channel.h"

#include <gtest/gtest.h>

#include "sim/loop.h"
#include "tests/calls/unconnected_client.h"

namespace perdure::calls {
namespace {

/// A channel with one call, to a server that answers each message as it would a ping.
class BusyServer : public ::testing::Test, private io::Network {
 protected:
  BusyServer() {
    names::Entry entry;
    entry.set_volume("volume");
    entry.set_address("127.0.0.1:1");
    entry.set_running(true);
    entry.mutable_position()->set_incarnation(1);
    channel.announce(entry);
    testing::set_request(rpc, PERDURE_OP_ENQUEUE, 1, 1);
    rpc.stage = Rpc::Stage::gated;
    rpc.route = &route;
    channel.send(rpc);
  }

  struct Link final : io::Link {
    explicit Link(BusyServer& server) : server(server) {}
    void start(Events given) override { events = std::move(given); }
    void send(std::string_view sent) override {
      server.pings += sent.empty() ? 1 : 0;
      if (server.is_frozen) return;
      reply = server.loop.after(1ms, [this] {
        ToClient message;
        message.set_worked(server.worked);
        message.set_finished(std::exchange(server.finished, 0));
        if (server.answers_another) message.add_answers()->set_ticket(99);
        events.on_message(message.SerializeAsString());
        if (server.is_full) refusal = server.loop.after(1ms, [this] { refuse(); });
      });
    }
    void refuse() {
      ToClient message;
      message.set_refusal("the disk is full");
      ++server.refusals;
      // The channel drops this link.
      std::exchange(events, {}).on_message(message.SerializeAsString());
    }
    [[nodiscard]] std::size_t backlog_bytes() const override { return 0; }
    [[nodiscard]] Duration unacknowledged_for() const override { return server.unacknowledged; }

    BusyServer& server;
    Events events;
    Hold reply;
    Hold refusal;
  };

  std::unique_ptr<io::Link> dial(const io::Address&, std::string_view) override {
    return std::make_unique<Link>(*this);
  }
  Result<std::unique_ptr<io::Port>> listen(const io::Address&) override { return fail(ENOTSUP); }

  sim::Chance chance{1};
  sim::Clock clock;
  sim::Latency latency;
  sim::Loop loop{clock, chance, latency};
  std::uint64_t worked = 0;
  bool is_full = false;
  bool answers_another = false;
  bool is_frozen = false;
  Duration unacknowledged = Duration::max();
  int refusals = 0;
  int pings = 0;
  /// For its next reply.
  std::uint32_t finished = 0;
  Channel channel{loop, *this, "server"};
  Caller caller;
  testing::NotingSender sender;
  Route route{channel, caller, sender};
  Rpc rpc;
};

TEST_F(BusyServer, ACallQueuesOnlyWhileItsServerGetsThroughThoseOfOtherNodes) {
  for (int second = 0; second < 10; ++second) {
    ++worked;
    clock.run_for(1s);
  }
  EXPECT_LE(clock.now() - channel.served_at(), 1100ms);

  clock.run_for(10s);

  EXPECT_GE(clock.now() - channel.served_at(), 9s);
}

TEST_F(BusyServer, ATickSendsNoPingAboutACallThatHasJustLeft) {
  finished = 1;
  clock.run_for(1s - clock.now().time_since_epoch() % 1s + 700ms);
  Rpc second;
  testing::set_request(second, PERDURE_OP_ENQUEUE, 2, 1);
  second.stage = Rpc::Stage::gated;
  second.route = &route;
  channel.send(second);
  pings = 0;

  clock.run_for(400ms);
  EXPECT_EQ(pings, 0);
  clock.run_for(1s);
  EXPECT_EQ(pings, 1);

  channel.withdraw(second);
}

TEST_F(BusyServer, AFullOneIsDialledSeldomUnlessItAnswersOtherCalls) {
  is_full = true;
  clock.run_for(10s);
  EXPECT_LT(std::exchange(refusals, 0), 20);

  answers_another = true;
  clock.run_for(3s);

  EXPECT_GT(refusals, 20);
}

TEST_F(BusyServer, OneThatFreezesKeepsItsLinkForAsLongAsItsMachineAnswers) {
  clock.run_for(100ms);
  is_frozen = true;
  unacknowledged = {};
  clock.run_for(10s);
  EXPECT_EQ(channel.lost_at(), Instant{});
  EXPECT_TRUE(channel.is_down());
  EXPECT_NE(channel.trouble(), "");

  unacknowledged = 1s;
  clock.run_for(1s);

  EXPECT_NE(channel.lost_at(), Instant{});
}

}  // namespace
}  // namespace perdure::calls
