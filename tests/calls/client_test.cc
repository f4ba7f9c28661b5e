#include "calls/channel.h"
#include "calls/gate.h"
#include "servers/ledger/ledger.h"
#include "tests/calls/unconnected_client.h"
#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

struct Client : LedgerTest {
  std::string trouble() const { return node.client->state_of(ledger.name).trouble; }
};

TEST_F(Client, SessionsShareOneConnectionAndOneTurnIsOneMessage) {
  Life second(node);
  Handle second_root = second.attach(ledger.name);
  node.tap.sent.clear();

  life.start(root, transfer(1));
  second.wait(second.start(second_root, transfer(1)));

  EXPECT_EQ(node.tap.dials, 1);
  ASSERT_EQ(node.tap.sent.size(), 1);
  EXPECT_EQ(node.tap.sent[0].calls_size(), 2);
}

/// A renewal that waits for a commit of its process's log, which never comes.
struct GatedRenewal : Client {
  GatedRenewal() {
    calls::Request request;
    request.set_handle(9);
    request.set_sequence(1);
    *request.mutable_operation() = calls::make_operation(PERDURE_OP_LEASE_RENEW, {7});
    renewal.request = calls::encode(request);
    renewal.index_request();
    route.emplace(gate.make_route(ledger.name));
  }
  void renew() { gate.admit(renewal, *route, calls::Mark{1}); }
  std::ptrdiff_t notices_in_a_second() {
    node.tap.sent.clear();
    world.run_for(1s);
    return std::ranges::count(node.tap.sent, 1, &calls::ToServer::notices_size);
  }

  calls::Rpc renewal;
  NotingSender sender;
  std::optional<calls::Route> route;
  calls::Gate gate{world.loop(), *node.client, life.caller, sender, true};
};

TEST_F(GatedRenewal, ItsNoticeDialsAServerThatHasRestarted) {
  ledger.restart();
  world.run_for(1s);

  renew();

  EXPECT_GE(notices_in_a_second(), 9);
}

TEST_F(GatedRenewal, ItsNoticesGoOnAfterARestart) {
  renew();
  world.run_for(1s);

  ledger.restart();
  world.run_for(1s);

  EXPECT_GE(notices_in_a_second(), 9);
}

TEST_F(GatedRenewal, ItsNoticesLeaveALinkThatHasGoneQuiet) {
  node.tap.lose_requests = true;
  renew();

  world.run_for(20s);

  EXPECT_GT(node.tap.dials, 1);
}

TEST_F(GatedRenewal, ItsNoticesKeepALinkThatWorks) {
  renew();

  world.run_for(1min);

  EXPECT_EQ(node.tap.dials, 1);
}

TEST_F(GatedRenewal, OnlyItsNoticeLeaves) {
  node.tap.sent.clear();

  renew();
  world.run_for(1s);

  EXPECT_GE(node.tap.sent.size(), 10);
  for (const auto& message : node.tap.sent) {
    EXPECT_EQ(message.calls_size(), 0);
    ASSERT_EQ(message.notices_size(), 1);
    EXPECT_EQ(message.notices(0).token(), 7);
  }
}

TEST_F(Client, FirstCallsRideWithTheHello) {
  EXPECT_TRUE(node.tap.sent.front().has_hello());
  EXPECT_EQ(node.tap.sent.front().calls_size(), 1);
}

TEST_F(Client, AbsentServerGetsNoTrafficUntilItIsPushed) {
  const CallId call = life.start_attach("ledger-1");
  world.run_for(1min);
  EXPECT_EQ(node.tap.dials, 1);
  EXPECT_FALSE(node.client->state_of("ledger-1").known);

  const Instant launched = world.loop().now();
  const TestServer late(world, "ledger-1", servers::open_ledger);

  EXPECT_THAT(life.wait(call), HasString("ledger"));
  EXPECT_GE(node.client->state_of("ledger-1").rebuilt_at, launched);
}

TEST_F(Client, AnIdleServerIsDoubtedOnlyUntilItAnswersOnePing) {
  calls::Channel& channel = node.client->channel_to(ledger.name);
  world.run_for(100ms);
  const Instant due = world.loop().now();
  node.tap.sent.clear();

  EXPECT_FALSE(channel.has_answered_since(due) || channel.has_answered_since(due));
  world.run_for(5ms);

  EXPECT_TRUE(channel.has_answered_since(due));
  EXPECT_EQ(node.tap.sent.size(), 1);
}

TEST_F(Client, ASlowFirstDialCountsAsRebuildingButOnlyForAWhile) {
  Node other(world);
  other.tap.lose_replies = true;
  const Instant dialled = world.loop().now();
  other.client->prepare(ledger.name);

  world.run_for(2500ms);
  EXPECT_EQ(other.client->state_of(ledger.name).rebuilt_at, dialled + 2500ms);
  world.run_for(1min);
  EXPECT_LE(other.client->state_of(ledger.name).rebuilt_at, dialled + 3s);
}

TEST_F(Client, ServerListedAsDownIsTriedOnce) {
  ledger.stop();
  names::Entry entry = world.names.entry(ledger.name);
  entry.set_running(false);
  world.names.publish(entry);
  world.run_for(1s);

  const CallId call = life.start(root, transfer(1));
  world.run_for(1min);

  EXPECT_EQ(node.tap.dials, 2);
  EXPECT_EQ(trouble(), "not running");
  ledger.restart();
  EXPECT_THAT(life.wait(call), Succeeds());
}

TEST_F(Client, QuietLinkIsDroppedAsSoonAsANewIncarnationIsAnnounced) {
  node.tap.lose_replies = node.tap.lose_requests = true;
  const CallId call = life.start(root, transfer(1));
  ledger.stop();
  world.run_for(100ms);
  node.tap.lose_replies = node.tap.lose_requests = false;

  ledger.restart();
  world.run_for(100ms);

  EXPECT_TRUE(life.answered(call));
}

TEST_F(Client, DeadLinkIsNoticedWithoutTheNameService) {
  node.tap.lose_requests = true;
  const CallId call = life.start(root, transfer(1));
  world.run_for(100ms);
  node.tap.lose_requests = false;

  EXPECT_THAT(life.wait(call), HasNumbers(1, 99, 1));
}

TEST_F(Client, ASilentServerIsDownFromItsMissedPingUntilItAnswers) {
  const auto is_down = [&] { return node.client->state_of(ledger.name).is_down; };
  node.tap.lose_requests = true;
  const CallId call = life.start(root, transfer(1));
  world.run_for(2s);
  EXPECT_FALSE(is_down());
  world.run_for(1s);
  for (int second = 0; second < 20; ++second) {
    world.run_for(1s);
    EXPECT_TRUE(is_down()) << second;
  }

  node.tap.lose_requests = false;
  EXPECT_THAT(life.wait(call), Succeeds());
  life.start(root, transfer(1));
  EXPECT_FALSE(is_down());
}

TEST_F(Client, IdleConnectionCarriesNothing) {
  node.tap.sent.clear();
  world.run_for(1min);

  EXPECT_THAT(node.tap.sent, ::testing::IsEmpty());
  EXPECT_EQ(trouble(), "");
}

TEST_F(Client, AnotherServerOnTheAddressRunsNothing) {
  const TestServer other(world, "ledger-1", servers::open_ledger);
  names::Entry entry = world.names.entry(ledger.name);
  entry.set_address(other.address().text());
  ledger.stop();
  world.names.publish(entry);

  const CallId call = life.start_attach(ledger.name);
  world.run_for(10s);

  EXPECT_FALSE(life.answered(call));
  EXPECT_THAT(trouble(), HasSubstr("belongs to ledger-1"));
  EXPECT_FALSE(other.fatal);
}

TEST_F(Client, UnannouncedIncarnationOnTheAddressRunsNothing) {
  names::Entry entry = world.names.entry(ledger.name);
  world.names.frozen = true;
  ledger.restart();
  entry.set_address(ledger.address().text());
  world.names.publish(entry);

  life.start(root, transfer(1));
  world.run_for(10s);

  EXPECT_THAT(trouble(), HasSubstr("has restarted"));
  EXPECT_EQ(balance_on_disk("b"), 0);
}

TEST_F(Client, UnansweredCallsAreSentAgainInOrder) {
  std::vector<CallId> started;
  life.answer_order.clear();
  node.tap.lose_replies = true;
  for (int count = 0; count < 100; ++count) {
    started.push_back(life.start(root, transfer(1)));
    world.run_for(1ms);
    node.tap.lose_requests = count > 50;
  }

  node.tap.reset_links();

  EXPECT_THAT(life.wait(started.back()), HasNumbers(100, 0, 100));
  EXPECT_EQ(life.answer_order, started);
}

TEST_F(Client, OverloadedServerHoldsBackOnlyItsOwnCalls) {
  const TestServer other(world, "ledger-1", servers::open_ledger);
  node.tap.sent.clear();
  node.tap.lose_requests = true;
  CallId last;
  for (int count = 0; count < 1000; ++count) last = life.start(root, balance("a"));
  world.run_for(100ms);
  node.tap.lose_requests = false;
  ASSERT_EQ(node.tap.sent.size(), 1);
  // Its first call, and the part of a credit of 256 that a backlog may use.
  EXPECT_EQ(node.tap.sent[0].calls_size(), 1 + 224);

  life.attach(other.name);

  EXPECT_FALSE(life.answered(last));
  EXPECT_THAT(life.wait(last), HasNumbers(100));
}

TEST_F(Client, SettleRidesWithTheNextCallAndSurvivesALostLink) {
  life.call(root, make_operation(PERDURE_OP_CLOSE));
  node.tap.sent.clear();
  life.settle(root, true);
  world.run_for(1s);
  EXPECT_THAT(node.tap.sent, ::testing::IsEmpty());

  node.tap.lose_requests = true;
  const CallId carrier = life.start_attach(ledger.name);
  world.run_for(100ms);
  EXPECT_EQ(node.tap.sent.at(0).settles_size(), 1);
  node.tap.reset_links();
  life.wait(carrier);

  EXPECT_EQ(ledger.count("kit_completions"), 0);
}

TEST_F(Client, CancelEndsAReadAtOnceAndAWriteWhenTheServerReturns) {
  ledger.stop();
  const CallId read = life.start(root, balance("a"));
  const CallId write = life.start(root, transfer(1));

  life.session->cancel(read);
  life.session->cancel(write);

  EXPECT_THAT(life.wait(read), FailsWith(ECANCELED));
  EXPECT_FALSE(life.answered(write));
  ledger.restart();
  EXPECT_THAT(life.wait(write), FailsWith(ECANCELED));
  EXPECT_THAT(life.call(root, transfer(2)), HasNumbers(1, 98, 2));
}

TEST_F(Client, TableThatIsBehindMakesAHandleWaitAndNotGoStale) {
  const names::Entry current = world.names.entry(ledger.name);
  names::Entry behind;
  behind.set_name(ledger.name);
  behind.set_volume(VolumeId::random().bytes());
  behind.add_former_volumes(VolumeId::random().bytes());
  world.names.publish(behind);
  const CallId call = life.start(root, transfer(1));
  world.run_for(10s);

  world.names.publish(current);

  EXPECT_THAT(life.wait(call), Succeeds());
}

TEST_F(Client, RetiredNameFailsEveryCall) {
  world.names.rebind(ledger.name, "");

  EXPECT_THAT(life.call(root, transfer(1)), FailsWith(ESTALE));
  EXPECT_THAT(life.wait(life.end(ledger.name)), FailsWith(ESTALE));
}

TEST_F(Client, CallbackMayDestroyItsSession) {
  int outcomes = 0;
  life.session = node.client->open_session(life.caller, {.on_outcome = [&](CallId, const Outcome&) {
                                             life.session.reset();
                                             ++outcomes;
                                           }});
  life.start(root, transfer(1));
  life.start(root, transfer(1));
  world.run_for(1s);

  EXPECT_EQ(outcomes, 1);
}

TEST_F(Client, PrepareConnectsBeforeAnyCall) {
  Node other(world);

  other.client->prepare(ledger.name);
  world.run_for(100ms);

  EXPECT_EQ(other.client->state_of(ledger.name).trouble, "");
}

TEST_F(Client, CallerWithNoFenceKeepsItsMarkIfAStragglerMayBeAbout) {
  Life tool(node, {.process = ProcessId::random(), .shard = calls::no_shard});
  Handle handle = tool.attach(ledger.name);
  const std::int64_t others = ledger.count("kit_completions");
  node.tap.lose_requests = true;
  const CallId close = tool.start(handle, make_operation(PERDURE_OP_CLOSE));
  world.run_for(100ms);
  node.tap.reset_links();
  tool.wait(close);

  tool.settle(handle, true);
  world.run_for(10s);

  EXPECT_EQ(ledger.count("kit_completions"), others + 1);
}

}  // namespace
}  // namespace perdure::testing
