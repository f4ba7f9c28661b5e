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

  /// On handle 1. Nothing is committed at first.
  CallId start(std::uint32_t code, const std::string& volume = "volume") {
    CallPtr fresh = blank_call();
    testing::set_request(*fresh, code, 1, table.calls().size() + 1, volume);
    fresh->server = &servers["server"];
    fresh->allowance = allowance;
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

  void signal_a_start_for(Duration span) {
    for (const Instant end = clock.now() + span; clock.now() < end;) {
      clock.run_for(100ms);
      client.state.rebuilt_at = clock.now();
    }
  }

  void keep_server_down_for(Duration span) {
    client.state.is_down = true;
    client.state.down_since = clock.now();
    clock.run_for(span);
    client.state.is_down = false;
  }

  void tell(CallId id) {
    if (timeouts.confirm(*table.find(id))) expired.push_back(id);
  }

  void give_the_process_its_turn() {
    is_busy = false;
    for (const CallId id : std::exchange(untold, {})) tell(id);
  }

  /// The process can be told nothing.
  bool is_busy = false;
  std::vector<CallId> untold;
  Duration allowance = 2s;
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
  io::RunningClock running_clock{loop};
  Timeouts timeouts{loop,   running_clock,
                    client, table,
                    gate,   [this](CallId id) { is_busy ? untold.push_back(id) : tell(id); }};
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

class LateNews : public CallTimeouts {
 protected:
  LateNews() {
    gate.on_committed(Mark{1});
    is_busy = client.state.is_down = true;
    client.state.down_since = clock.now();
  }
};

TEST_F(LateNews, ATimeoutIsWithdrawnIfItsServerReturnsFirstAndComesIfThatGoesAgain) {
  const CallId read = start(PERDURE_OP_READ);
  clock.run_for(2100ms);
  ASSERT_THAT(untold, ElementsAre(read));
  client.state.is_down = false;
  signal_a_start_for(1s);

  give_the_process_its_turn();
  serve_others_for(5s);
  EXPECT_THAT(expired, IsEmpty());

  keep_server_down_for(2100ms);
  EXPECT_THAT(expired, ElementsAre(read));
}

TEST_F(LateNews, OneThatIsLoggedIsOutdatedOnlyWhileItsServerIsBack) {
  const Call& read = *table.find(start(PERDURE_OP_READ));
  const Call& dequeue = *table.find(start(PERDURE_OP_DEQUEUE_WAIT));
  clock.run_for(2100ms);
  give_the_process_its_turn();
  clock.run_for(1s);
  EXPECT_FALSE(timeouts.is_outdated(read));

  client.state.is_down = false;
  signal_a_start_for(1s);
  EXPECT_TRUE(timeouts.is_outdated(read));
  EXPECT_FALSE(timeouts.is_outdated(dequeue));

  client.state.is_down = true;
  EXPECT_FALSE(timeouts.is_outdated(read));
}

TEST_F(LateNews, OneThatIsLoggedStandsIfItsServerStayedAwayFarLonger) {
  const Call& read = *table.find(start(PERDURE_OP_READ));
  clock.run_for(2100ms);
  give_the_process_its_turn();
  clock.run_for(5s);

  client.state.is_down = false;
  signal_a_start_for(200ms);

  EXPECT_FALSE(timeouts.is_outdated(read));
}

TEST_F(LateNews, ItStandsWhileTheServerStaysDown) {
  const CallId read = start(PERDURE_OP_READ);
  const CallId write = start(PERDURE_OP_APPEND);
  clock.run_for(5s);

  give_the_process_its_turn();
  clock.run_for(5s);

  EXPECT_THAT(expired, ElementsAre(read, write));
}

TEST_F(LateNews, AnAnswerThatHasComeMeanwhileTakesItsPlace) {
  const CallId read = start(PERDURE_OP_READ);
  clock.run_for(2100ms);
  gate.cancel(*table.find(read), Mark{1});

  give_the_process_its_turn();

  EXPECT_THAT(expired, IsEmpty());
}

TEST_F(LateNews, AWaitThatHasTimedOutStaysSo) {
  const CallId dequeue = start(PERDURE_OP_DEQUEUE_WAIT);
  clock.run_for(2100ms);
  client.state.is_down = false;
  signal_a_start_for(1s);

  give_the_process_its_turn();

  EXPECT_THAT(expired, ElementsAre(dequeue));
}

TEST_F(CallTimeouts, TheOutagesOfAServerThatKeepsStartingAddUp) {
  allowance = 10s;
  gate.on_committed(Mark{1});
  const CallId write = start(PERDURE_OP_APPEND);
  for (int times = 0; times < 3; ++times) {
    keep_server_down_for(3s);
    signal_a_start_for(1min);
  }
  EXPECT_THAT(expired, IsEmpty());

  keep_server_down_for(3s);

  EXPECT_THAT(expired, ElementsAre(write));
}

TEST_F(CallTimeouts, ARestartOfItsServerDoesNotStartATakesTimeoutOver) {
  allowance = 60s;
  gate.on_committed(Mark{1});
  const CallId take = start(PERDURE_OP_TAKE_WAIT);
  clock.run_for(55s);
  signal_a_start_for(100ms);
  clock.run_for(4800ms);
  EXPECT_THAT(expired, IsEmpty());

  clock.run_for(200ms);

  EXPECT_THAT(expired, ElementsAre(take));
}

TEST_F(CallTimeouts, TheStepsOfADequeueShareHalfAMinuteWhileTheirServerStarts) {
  gate.on_committed(Mark{1});
  const CallId look = start(PERDURE_OP_AWAIT_MESSAGE & ~PERDURE_OP_WAIT_BIT);
  start(PERDURE_OP_QUEUE_LENGTH);
  signal_a_start_for(31s);
  EXPECT_THAT(expired, IsEmpty());
  signal_a_start_for(1100ms);

  const CallId removal = start(PERDURE_OP_DEQUEUE);
  signal_a_start_for(2100ms);

  EXPECT_THAT(expired, ElementsAre(look, removal));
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

  void answer_a_ping(int port, int finished = 0) {
    calls::ToClient pong;
    pong.set_finished(finished);
    pong.set_credit(calls::credit_min);
    client.links.at(port).on_message(pong.SerializeAsString());
  }

  void answer_pings_for(Duration span) {
    for (const Instant end = clock.now() + span; clock.now() < end;) {
      clock.run_for(100ms);
      answer_a_ping(1);
    }
  }

  void end_server() {
    clock.run_for(1ms);
    client.links.at(1).on_close({ECONNREFUSED, "refused"});
  }
};

TEST_F(ReplicatedTimeouts, AServerThatHasEndedIsAwaitedForHalfAMinuteIfNobodyKnowsOfIt) {
  const CallId write = start(PERDURE_OP_APPEND);
  end_server();
  clock.run_for(31s);
  EXPECT_THAT(expired, IsEmpty());
  clock.run_for(1100ms);
  EXPECT_THAT(expired, ElementsAre(write));

  const CallId later = start(PERDURE_OP_APPEND);
  clock.run_for(2100ms);

  EXPECT_THAT(expired, ElementsAre(write, later));
}

TEST_F(ReplicatedTimeouts, SoIsAServerThatAnswersPingsButHasNotGotToTheCall) {
  const CallId write = start(PERDURE_OP_APPEND);
  answer_pings_for(31s);
  EXPECT_THAT(expired, IsEmpty());
  answer_pings_for(1100ms);
  EXPECT_THAT(expired, ElementsAre(write));
}

// A backlog goes in one message, which its server may take seconds to finish.
TEST_F(ReplicatedTimeouts, AnyAnswerEndsTheGraceThatTheDequeuesOfAnOutageShare) {
  const CallId write = start(PERDURE_OP_APPEND);
  const CallId early = start(PERDURE_OP_DEQUEUE);
  answer_pings_for(20s);
  start(PERDURE_OP_DEQUEUE);
  answer_pings_for(11s);

  calls::ToClient reply;
  reply.set_credit(calls::credit_min);
  reply.add_answers()->set_ticket(table.find(write)->ticket.value());
  client.links.at(1).on_message(reply.SerializeAsString());
  table.find(write)->count.reset();
  serve_others_for(2s);

  EXPECT_THAT(sender.answered, ElementsAre(write.value()));
  EXPECT_THAT(expired, ElementsAre(early));
}

TEST_F(ReplicatedTimeouts, AndAPinnedOneThatDoes) {
  names::Entry entry = client.channel_to("server").entry();
  entry.set_is_replicated(false);
  client.channel_to("server").announce(entry);
  start(PERDURE_OP_APPEND);
  answer_pings_for(31s);
  EXPECT_THAT(expired, IsEmpty());
}

class PinnedTimeouts : public ReplicatedTimeouts {
 protected:
  PinnedTimeouts() {
    names::Entry entry = client.channel_to("server").entry();
    entry.set_is_replicated(false);
    client.channel_to("server").announce(entry);
    client.channel_to("server").prepare();
    clock.run_for(1ms);
    answer_a_ping(1);
    clock.run_for(5s);
    allowance = 100ms;
  }
};

TEST_F(PinnedTimeouts, EvenAShortOneWaitsForTheAnswerToAPing) {
  start(PERDURE_OP_APPEND);
  clock.run_for(120ms);

  answer_pings_for(10s);

  EXPECT_THAT(expired, IsEmpty());
}

TEST_F(PinnedTimeouts, ButForNoMoreThanASecond) {
  const CallId write = start(PERDURE_OP_APPEND);
  clock.run_for(1s);
  EXPECT_THAT(expired, ElementsAre(write));
}

TEST_F(PinnedTimeouts, AReadThatItsServerHasBegunIsWaitedFor) {
  start(PERDURE_OP_READ);
  clock.run_for(1ms);
  answer_a_ping(1, 1);

  answer_pings_for(10s);

  EXPECT_THAT(expired, IsEmpty());
}

TEST_F(ReplicatedTimeouts, ADequeueHasItsOwnGraceOnceItsServerHasReturned) {
  const CallId early = start(PERDURE_OP_DEQUEUE);
  end_server();
  clock.run_for(20s);
  const CallId late = start(PERDURE_OP_DEQUEUE);
  clock.run_for(11s);
  names::Entry entry = client.channel_to("server").entry();
  entry.mutable_position()->set_incarnation(2);
  client.channel_to("server").announce(entry);
  client.state.rebuilt_at = clock.now();

  clock.run_for(20s);
  EXPECT_THAT(expired, ElementsAre(early));
  clock.run_for(1100ms);
  EXPECT_THAT(expired, ElementsAre(early, late));
}

TEST_F(ReplicatedTimeouts, CallsEndOnTimeIfTheShardSaysThatTheServerIsDown) {
  const CallId write = start(PERDURE_OP_APPEND);
  const CallId dequeue = start(PERDURE_OP_DEQUEUE_WAIT);
  end_server();
  client.state.is_said_down = true;
  clock.run_for(2s);
  EXPECT_THAT(expired, ElementsAre(write, dequeue));
}

TEST_F(ReplicatedTimeouts, ATakeEndsOnceItsServerHasShownThatItStillHasNothing) {
  const CallId take = start(PERDURE_OP_TAKE_WAIT);
  clock.run_for(1ms);
  answer_a_ping(1, 1);
  clock.run_for(2500ms);
  EXPECT_THAT(expired, IsEmpty());

  answer_pings_for(200ms);

  EXPECT_THAT(expired, ElementsAre(take));
}

TEST_F(ReplicatedTimeouts, OverdueCallsAreSeldomLookedAtAndStillEndWithTheirGrace) {
  start(PERDURE_OP_APPEND);
  end_server();
  clock.run_for(31900ms);
  EXPECT_THAT(expired, IsEmpty());
  EXPECT_LT(client.looks, 80);

  clock.run_for(150ms);

  EXPECT_EQ(expired.size(), 1);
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
