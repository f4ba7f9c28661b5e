// What becomes of a message whose taker or dequeuer has gone, in SQLite and in Redis.

#include "kit/sqlite/open.h"
#include "tests/databases/support.h"

namespace perdure::testing {
namespace {

using calls::Parting;
using Numbers = std::vector<std::int64_t>;
using ::testing::ElementsAre;

class SetAside : public ::testing::TestWithParam<bool> {
 protected:
  SetAside() {
    if (GetParam()) redis.emplace(Kind::redis);
    must(server.restart());
    feed = open_jobs();
    for (const char* body : {"one", "two"}) {
      must(server.call(feed, make_operation(PERDURE_OP_ENQUEUE, {}, {body})));
    }
  }

  /// For a new process.
  Handle open_jobs() {
    Handle root = must(server.attach({1, ++processes}));
    return server.adopt(
        root, must(server.call(root, make_operation(PERDURE_OP_OPEN_QUEUE, {}, {"jobs"}))));
  }

  Numbers ask(Handle& handle, std::uint32_t code,
              std::initializer_list<std::int64_t> numbers = {}) {
    const auto outcome = must(server.call(handle, make_operation(code, numbers)));
    return {outcome.numbers().begin(), outcome.numbers().end()};
  }
  int error_of(Handle& handle, std::uint32_t code, std::int64_t number) {
    return must(server.ask(handle, make_operation(code, {number}))).outcome().error();
  }

  /// Waiting, taken and set aside, as a new incarnation finds them.
  Numbers counts() {
    must(server.restart());
    Numbers status = ask(feed, PERDURE_OP_QUEUE_STATUS);
    status.pop_back();
    return status;
  }

  void end(const Handle& handle, Parting::Manner manner, std::uint64_t seen = 0,
           std::uint64_t acted_on = 0) {
    calls::Call call =
        Handle{.process = handle.process}.call(make_operation(PERDURE_OP_END_PROCESS));
    Parting& parting = *call.mutable_request()->mutable_parting();
    parting.set_manner(manner);
    Parting::Takes& takes = *parting.add_takes();
    takes.set_handle(handle.id.value());
    takes.set_seen(seen);
    takes.set_acted_on(acted_on);
    must(server.restart());
    must(server.send({call}));
  }

  /// As a node sends it, for a process whose program has been given what `claims` says.
  calls::Outcome send_with(Handle& handle, std::uint32_t code, const calls::Claims& claims,
                           std::uint64_t number = 0) {
    calls::Call call = handle.call(make_operation(code));
    *call.mutable_request()->mutable_parting()->mutable_claims() = claims;
    call.mutable_request()->mutable_parting()->set_call(number);
    return must(server.send({call})).at(0).outcome();
  }
  void end_with(const Handle& handle, const calls::Claims& claims) {
    Handle none{.process = handle.process};
    must(server.restart());
    send_with(none, PERDURE_OP_END_PROCESS, claims);
  }
  static calls::Claims claims_up_to(std::uint64_t latest) {
    calls::Claims claims;
    claims.set_latest(latest);
    return claims;
  }

  /// Gives what the take gave.
  Numbers take_and_fail() {
    Handle taker = open_jobs();
    const Numbers taken = ask(taker, PERDURE_OP_TAKE);
    end(taker, Parting::TRACKED, 1);
    return taken;
  }

  void pass(Duration time) {
    for (; time > 0s; time -= 1s) {
      server.pass(1s);
      ask(feed, PERDURE_OP_PROBE);
    }
  }

  ScratchFolder folder;
  std::optional<ScratchDatabase> redis;
  Driver server{
      [this] { return redis ? redis->new_data("queue-0")() : servers::open_queue(folder.path()); }};
  std::uint64_t processes = 0;
  Handle feed;
};

INSTANTIATE_TEST_SUITE_P(, SetAside, ::testing::Bool(),
                         [](const auto& is) { return is.param ? "Redis" : "Sqlite"; });

TEST_P(SetAside, ADequeuedMessageIsHiddenAndReturnsToItsPlaceUnlessItWasClaimed) {
  Handle consumer = open_jobs();
  EXPECT_TRUE(send_with(consumer, PERDURE_OP_DEQUEUE, {}, 7).is_kept());
  send_with(consumer, PERDURE_OP_DEQUEUE, {}, 8);
  send_with(consumer, PERDURE_OP_CLOSE, {});
  EXPECT_THAT(counts(), ElementsAre(0, 0, 0));
  EXPECT_EQ(error_of(feed, PERDURE_OP_PEEK, 1), ENOENT);
  must(server.call(feed, make_operation(PERDURE_OP_ENQUEUE, {}, {"three"})));

  calls::Claims claims = claims_up_to(8);
  claims.add_passed_over(7);
  end_with(consumer, claims);
  end_with(consumer, claims);

  EXPECT_THAT(counts(), ElementsAre(2, 0, 0));
  EXPECT_THAT(ask(feed, PERDURE_OP_TAKE), ElementsAre(1, 1));
  EXPECT_THAT(ask(feed, PERDURE_OP_TAKE), ElementsAre(3, 1));
}

TEST_P(SetAside, TheNextDequeueLetsGoOfAClaimedMessageAndAnUndoReturnsOneOnce) {
  Handle consumer = open_jobs();
  send_with(consumer, PERDURE_OP_DEQUEUE, {}, 7);
  send_with(consumer, PERDURE_OP_DEQUEUE, claims_up_to(7), 8);

  for (const std::int64_t call : {7, 9}) ask(consumer, PERDURE_OP_UNDO_DEQUEUE, {call});
  EXPECT_THAT(counts(), ElementsAre(0, 0, 0));
  for (const std::int64_t call : {8, 8}) ask(consumer, PERDURE_OP_UNDO_DEQUEUE, {call});
  EXPECT_THAT(counts(), ElementsAre(1, 0, 0));
  end_with(consumer, claims_up_to(7));
  EXPECT_THAT(counts(), ElementsAre(1, 0, 0));
}

TEST_P(SetAside, SoDoesADequeueThatFindsTheQueueEmpty) {
  Handle consumer = open_jobs();
  send_with(consumer, PERDURE_OP_DEQUEUE, {}, 7);
  send_with(consumer, PERDURE_OP_DEQUEUE, {}, 8);
  calls::Claims claims = claims_up_to(8);
  claims.add_passed_over(7);
  EXPECT_EQ(send_with(consumer, PERDURE_OP_DEQUEUE, claims, 9).error(), EAGAIN);
  pass(3s);

  end_with(consumer, {});

  EXPECT_THAT(counts(), ElementsAre(1, 0, 0));
  EXPECT_THAT(ask(feed, PERDURE_OP_TAKE), ElementsAre(1, 1));
}

TEST_P(SetAside, AKeysTermCountsNoOutageAndFollowsTheQueuesOwnAcrossRestarts) {
  const auto is_kept = [&] {
    const auto question = make_operation(PERDURE_OP_JOB, {0}, {"key"});
    return must(server.ask(feed, question)).outcome().error() == 0;
  };
  ask(feed, PERDURE_OP_KEEP_KEYS, {5});
  must(server.call(feed, make_operation(PERDURE_OP_ENQUEUE_ONCE, {}, {"three", "key"})));
  for (int count = 0; count < 3; ++count) ask(feed, PERDURE_OP_DEQUEUE);
  ask(feed, PERDURE_OP_KEEP_KEYS, {30});
  must(server.restart());
  pass(15s);
  server.pass(48h);
  must(server.restart());

  pass(12s);
  EXPECT_TRUE(is_kept());
  pass(8s);
  EXPECT_FALSE(is_kept());
}

TEST_P(SetAside, OnlyAMessageThatWasTakenBeforeTheLastChangeIsSetAside) {
  Handle taker = open_jobs();
  ask(taker, PERDURE_OP_TAKE);
  ask(taker, PERDURE_OP_TAKE);

  end(taker, Parting::TRACKED, 2, 1);

  EXPECT_THAT(counts(), ElementsAre(1, 0, 1));
  const auto listed = must(server.call(feed, make_operation(PERDURE_OP_NEXT_MESSAGE)));
  EXPECT_THAT(listed.numbers(), ElementsAre(1, 1, Duration(1h).count()));
  EXPECT_THAT(listed.strings(), ElementsAre("process-2", HasSubstr("changed something"), "jobs"));
  EXPECT_EQ(error_of(feed, PERDURE_OP_NEXT_MESSAGE, 1), ENOENT);
  EXPECT_EQ(must(server.call(feed, make_operation(PERDURE_OP_PEEK, {1}))).strings(0), "one");
  EXPECT_THAT(ask(feed, PERDURE_OP_TAKE), ElementsAre(2, 2));
}

TEST_P(SetAside, AMessageIsSetAsideAtItsLimitAndARequeueGivesItOneMoreTry) {
  for (const int deliveries : {1, 2, 3}) EXPECT_THAT(take_and_fail(), ElementsAre(1, deliveries));
  EXPECT_THAT(counts(), ElementsAre(1, 0, 1));

  ask(feed, PERDURE_OP_REQUEUE, {1});
  EXPECT_THAT(take_and_fail(), ElementsAre(1, 4));
  EXPECT_EQ(error_of(feed, PERDURE_OP_DISCARD, 2), ENOENT);
  ask(feed, PERDURE_OP_DISCARD, {1});
  EXPECT_EQ(error_of(feed, PERDURE_OP_PEEK, 1), ENOENT);

  ask(feed, PERDURE_OP_LIMIT_DELIVERIES, {1});
  take_and_fail();
  EXPECT_THAT(counts(), ElementsAre(0, 0, 1));
}

TEST_P(SetAside, AnUpgradeAndATakeThatNobodySawAreNoDeliveries) {
  for (const auto manner : {Parting::UPGRADED, Parting::TRACKED}) {
    Handle taker = open_jobs();
    ask(taker, PERDURE_OP_TAKE);
    end(taker, manner);
  }
  Handle taker = open_jobs();
  EXPECT_THAT(ask(taker, PERDURE_OP_TAKE), ElementsAre(1, 1));

  end(taker, Parting::UNKNOWN);
  EXPECT_THAT(counts(), ElementsAre(1, 0, 1));
}

TEST_P(SetAside, ACommandKeepsItsMessageOnlyWhileItRenewsItsTerm) {
  const std::int64_t term = Duration(10s).count();
  Handle worker = open_jobs();
  Handle command = open_jobs();
  ask(worker, PERDURE_OP_TAKE);
  ask(command, PERDURE_OP_TAKE_FOR, {term});
  for (int renewals = 0; renewals < 3; ++renewals) {
    pass(8s);
    ask(command, PERDURE_OP_KEEP_TAKEN, {term});
  }
  EXPECT_THAT(counts(), ElementsAre(0, 2, 0));

  pass(12s);

  EXPECT_THAT(counts(), ElementsAre(1, 1, 0));
  EXPECT_EQ(error_of(command, PERDURE_OP_KEEP_TAKEN, term), ENOLCK);
  EXPECT_EQ(error_of(command, PERDURE_OP_ACK, 2), ENOENT);
  EXPECT_TRUE(server.backend().leases().empty());
}

TEST_P(SetAside, AnOperatorTakesAMessageFromItsTakerOnlyByAskingForThat) {
  Handle taker = open_jobs();
  ask(taker, PERDURE_OP_TAKE);
  EXPECT_THAT(ask(feed, PERDURE_OP_NEXT_MESSAGE, {0, 1}), ElementsAre(1, 1, ::testing::Gt(0)));
  EXPECT_EQ(error_of(feed, PERDURE_OP_REQUEUE, 1), ENOENT);

  ask(feed, PERDURE_OP_REQUEUE, {1, 1});

  EXPECT_EQ(error_of(taker, PERDURE_OP_ACK, 1), ENOENT);
  EXPECT_THAT(counts(), ElementsAre(2, 0, 0));
}

TEST_P(SetAside, DataInFormatOneIsKeptWhole) {
  Handle taker = open_jobs();
  ask(taker, PERDURE_OP_TAKE);
  server.stop();
  if (redis) {
    redis->command({"HSET", "perdure:{queue-0}:versions", "queue", "1"});
    for (const char* lacked : {"*:sums-*", "*:times"}) {
      for (const auto& key : redis->command({"KEYS", lacked})) {
        redis->command({"DEL", key.value()});
        redis->command({"HDEL", "perdure:{queue-0}:kit", key.value()});
      }
    }
    redis->command(
        {"HSET", "perdure:{queue-0}:taken", "1", fmt::format("2 {} 1 2", taker.id.value())});
  } else {
    using kit::sqlite::Database;
    const auto database =
        must(Database::open(kit::sqlite::database_file(folder.path()), Database::Mode::read_write));
    database->script(R"(
      UPDATE versions SET version = 1 WHERE owner = 'queue'; DROP TABLE aside;
      DROP TABLE keys; DROP TABLE endings; DROP TABLE key_space; DROP TABLE key_terms;
      DROP TABLE dequeued;
      DROP INDEX queues_with_aside; ALTER TABLE messages DROP checksum;
      ALTER TABLE queues DROP waiting_count; ALTER TABLE queues DROP aside_count;
      ALTER TABLE queues DROP deliveries_max; ALTER TABLE waiting DROP deliveries;
      ALTER TABLE taken DROP deliveries; ALTER TABLE taken DROP sequence;
      ALTER TABLE taken DROP has_term; ALTER TABLE taken DROP taker;
      ALTER TABLE queues DROP first_added_ms; ALTER TABLE waiting DROP added_ms;
      ALTER TABLE taken DROP added_ms; ALTER TABLE taken DROP taken_ms)");
    must(database->status());
  }

  EXPECT_THAT(counts(), ElementsAre(1, 1, 0));
  EXPECT_THAT(ask(feed, PERDURE_OP_TAKE), ElementsAre(2, 1));
  ask(taker, PERDURE_OP_RELEASE, {1});
  EXPECT_THAT(ask(taker, PERDURE_OP_TAKE), ElementsAre(1, 2));
  end(taker, Parting::UNKNOWN);
  EXPECT_THAT(counts(), ElementsAre(0, 1, 1));
}

}  // namespace
}  // namespace perdure::testing
