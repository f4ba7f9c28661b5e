#include "process/calls/timeouts.h"

#include <gmock/gmock.h>

#include "calls/protocol.h"
#include "sim/loop.h"
#include "tests/calls/unconnected_client.h"

namespace perdure::process {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class CallTimeouts : public ::testing::Test {
 protected:
  CallTimeouts() { servers["server"].route.emplace(gate.make_route("server")); }

  /// With an allowance of 2 s, on handle 1. Nothing is committed at first.
  CallId start(std::uint32_t code, const std::string& volume = "volume") {
    CallPtr fresh = blank_call();
    testing::set_request(*fresh, code, 1, table.calls().size() + 1, volume);
    fresh->server = &servers["server"];
    fresh->allowance = 2s;
    Call& call = table.add(std::move(fresh));
    gate.admit(call, *call.server->route, Mark{1});
    timeouts.start(call, call.is_write() ? Mark{1} : Mark{});
    return call.id;
  }

  void serve_others_for(Duration span) {
    for (const Instant end = clock.now() + span; clock.now() < end;) {
      clock.run_for(100ms);
      client.state.served_at = clock.now();
    }
  }

  sim::Chance chance{1};
  sim::Clock clock;
  sim::Latency latency;
  sim::Loop loop{clock, chance, latency};
  testing::UnconnectedClient client{loop};
  testing::NotingSender sender;
  KnownServers servers;
  CallTable table{ProcessId{}, servers, {}};
  calls::Gate gate{loop, client, {}, sender, true};
  std::vector<CallId> expired;
  StallWatch stalls{loop};
  Timeouts timeouts{loop,  stalls, client,
                    table, gate,   [this](CallId id) { expired.push_back(id); }};
};

TEST_F(CallTimeouts, AReadBehindAnUncommittedWriteGetsItsWholeAllowanceAfterTheCommit) {
  const CallId write = start(PERDURE_OP_APPEND);
  const CallId read = start(PERDURE_OP_READ);
  clock.run_for(5s);
  gate.on_committed(Mark{1});
  clock.run_for(1900ms);
  EXPECT_THAT(expired, IsEmpty());

  clock.run_for(200ms);

  EXPECT_THAT(expired, ElementsAre(write, read));
}

TEST_F(CallTimeouts, CallsToAServerThatIsDownTimeOutWhileTheLogCannotCommit) {
  const CallId write = start(PERDURE_OP_APPEND);
  const CallId read = start(PERDURE_OP_READ);
  clock.run_for(5s);
  EXPECT_THAT(expired, IsEmpty());

  client.state.is_down = true;
  clock.run_for(2s);

  EXPECT_THAT(expired, ElementsAre(write, read));
}

TEST_F(CallTimeouts, ACallQueuesForAsLongAsItsServerGetsThroughOthers) {
  gate.on_committed(Mark{1});
  const CallId read = start(PERDURE_OP_READ);
  const CallId write_at_the_gate = start(PERDURE_OP_APPEND);
  serve_others_for(10s);
  EXPECT_THAT(expired, IsEmpty());

  clock.run_for(2100ms);

  EXPECT_THAT(expired, ElementsAre(read, write_at_the_gate));
}

TEST_F(CallTimeouts, AWaitingCallAndThoseBehindItTimeOutOnABusyServer) {
  gate.on_committed(Mark{1});
  const CallId dequeue = start(PERDURE_OP_DEQUEUE_WAIT);
  const CallId behind = start(PERDURE_OP_ENQUEUE);

  serve_others_for(2100ms);

  EXPECT_THAT(expired, ElementsAre(dequeue, behind));
}

TEST_F(CallTimeouts, ARefusedCallTimesOutThoughItsServerGetsThroughOthers) {
  gate.on_committed(Mark{1});
  const CallId write = start(PERDURE_OP_APPEND);
  clock.run_for(10ms);
  client.state.refused_at = clock.now();

  serve_others_for(2100ms);

  EXPECT_THAT(expired, ElementsAre(write));
}

TEST_F(CallTimeouts, ACallForAnotherVolumeIsInNoQueue) {
  const CallId read = start(PERDURE_OP_READ, "another volume");

  serve_others_for(2100ms);

  EXPECT_THAT(expired, ElementsAre(read));
}

TEST_F(CallTimeouts, AWaitForACommitIsNotChargedOnceTheServerHasGoneDown) {
  const CallId write = start(PERDURE_OP_APPEND);
  clock.run_for(1500ms);
  gate.on_committed(Mark{1});
  client.state.is_down = true;
  client.state.down_since = clock.now();
  clock.run_for(1900ms);
  EXPECT_THAT(expired, IsEmpty());

  clock.run_for(200ms);

  EXPECT_THAT(expired, ElementsAre(write));
}

class ReplicatedTimeouts : public CallTimeouts {
 protected:
  ReplicatedTimeouts() {
    announce("server", 1);
    gate.on_committed(Mark{1});
  }

  calls::Channel& announce(const std::string& name, int port) {
    names::Entry entry;
    entry.set_name(name);
    entry.set_volume("volume");
    entry.set_address(fmt::format("host:{}", port));
    entry.set_running(true);
    entry.set_is_replicated(true);
    client.channel_to(name).announce(entry);
    return client.channel_to(name);
  }

  void answer_a_ping(int port) {
    calls::ToClient pong;
    pong.set_credit(calls::credit_min);
    client.links.at(port).on_message(pong.SerializeAsString());
  }

  calls::Channel& suspect_another() {
    calls::Channel& other = announce("other", 2);
    other.prepare();
    clock.run_for(1ms);
    EXPECT_TRUE(other.suspects_failover(clock.now()));
    return other;
  }

  void have_another_answer_after(Duration delay) {
    suspect_another();
    clock.run_for(delay);
    answer_a_ping(2);
  }

  void list_as_not_running() {
    calls::Channel& channel = client.channel_to("server");
    names::Entry entry = channel.entry();
    entry.set_running(false);
    channel.announce(entry);
  }

  void refuse_the_dial() { client.links.at(1).on_close({ECONNREFUSED, "refused"}); }

  void end_server() {
    clock.run_for(1ms);
    list_as_not_running();
    refuse_the_dial();
  }
};

TEST_F(ReplicatedTimeouts, SilenceIsBorneWithForHalfAMinuteWhileOtherServersAreLate) {
  const CallId write = start(PERDURE_OP_APPEND);
  for (int times = 0; times < 15; ++times) have_another_answer_after(2s);
  EXPECT_THAT(expired, IsEmpty());
  for (int times = 0; times < 3; ++times) have_another_answer_after(2s);
  EXPECT_THAT(expired, ElementsAre(write));
}

TEST_F(ReplicatedTimeouts, SoIsAServerThatAnswersPingsButHasNotGotToTheCall) {
  start(PERDURE_OP_APPEND);
  for (int step = 0; step < 100; ++step) {
    clock.run_for(100ms);
    answer_a_ping(1);
  }
  EXPECT_THAT(expired, IsEmpty());
}

TEST_F(ReplicatedTimeouts, ACallThatWaitsByItsNatureGetsOnlyAFailoversTime) {
  const CallId dequeue = start(PERDURE_OP_DEQUEUE_WAIT);
  clock.run_for(9s);
  EXPECT_THAT(expired, ElementsAre(dequeue));
}

TEST_F(ReplicatedTimeouts, SoDoesACallToAServerThatHasEnded) {
  const CallId write = start(PERDURE_OP_APPEND);
  end_server();
  clock.run_for(5s);
  EXPECT_THAT(expired, ElementsAre(write));
}

TEST_F(ReplicatedTimeouts, ARefusedDialOutweighsTheLatenessOfOthers) {
  const CallId write = start(PERDURE_OP_APPEND);
  have_another_answer_after(2s);
  for (int step = 0; step < 40; ++step) {
    refuse_the_dial();
    clock.run_for(100ms);
  }
  EXPECT_THAT(expired, ElementsAre(write));
}

TEST_F(ReplicatedTimeouts, SoDoesTheWordOfTheNameService) {
  const CallId write = start(PERDURE_OP_APPEND);
  for (int times = 0; times < 5; ++times) have_another_answer_after(2s);
  EXPECT_THAT(expired, IsEmpty());

  list_as_not_running();
  clock.run_for(100ms);

  EXPECT_THAT(expired, ElementsAre(write));
}

TEST_F(ReplicatedTimeouts, AnotherServersReturnFromAnOutageIsNoSignOfSlowness) {
  const CallId write = start(PERDURE_OP_APPEND);
  calls::Channel& other = suspect_another();
  clock.run_for(2s);
  names::Entry successor = other.entry();
  successor.mutable_position()->set_incarnation(2);
  other.announce(successor);

  clock.run_for(7s);

  EXPECT_THAT(expired, ElementsAre(write));
}

class FrozenNode : public CallTimeouts, public ::testing::WithParamInterface<int> {};

TEST_P(FrozenNode, UsesNoneOfAnAllowance) {
  gate.on_committed(Mark{1});
  const CallId write = start(PERDURE_OP_APPEND);
  clock.run_for(600ms);
  loop.pause(GetParam() * 1s);
  clock.run_for(GetParam() * 1s + 1350ms);
  EXPECT_THAT(expired, IsEmpty());

  clock.run_for(350ms);

  EXPECT_THAT(expired, ElementsAre(write));
}

INSTANTIATE_TEST_SUITE_P(Seconds, FrozenNode, ::testing::Values(1, 8));

}  // namespace
}  // namespace perdure::process
