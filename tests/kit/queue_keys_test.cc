#include <deque>
#include <random>

#include "calls/jobs.h"
#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

struct QueueKeys : QueueTest {
  Outcome once(std::string_view key, std::string_view body, std::string_view client = "") {
    return producer.call(feed, make_operation(PERDURE_OP_ENQUEUE_ONCE, {}, {body, key, client}));
  }
  Outcome batch(std::string_view key, const std::vector<std::string>& bodies) {
    return producer.call(
        feed, make_operation(PERDURE_OP_ENQUEUE_BATCH_ONCE, {}, {calls::pack_batch(bodies), key}));
  }
  Outcome job(std::string_view key, std::int64_t index = 0, std::string_view client = "") {
    return producer.call(feed, make_operation(PERDURE_OP_JOB, {index}, {key, client}));
  }
  std::int64_t state(std::string_view key) { return job(key).numbers(1); }
  Outcome keep(std::int64_t seconds, std::int64_t bytes) {
    return producer.call(feed, make_operation(PERDURE_OP_KEEP_KEYS, {seconds, bytes}));
  }
  Outcome length() { return producer.call(feed, make_operation(PERDURE_OP_QUEUE_LENGTH)); }
  std::int64_t take() { return life.call(jobs, make_operation(PERDURE_OP_TAKE)).numbers(0); }
  Outcome ack(std::int64_t id, std::string_view result = "") {
    return life.call(jobs, make_operation(PERDURE_OP_ACK, {id}, {result}));
  }
  CallId await(std::string_view key) {
    Handle apart = open_jobs(producer);
    return producer.start(apart, make_operation(PERDURE_OP_JOB_WAIT, {0}, {key}));
  }
};

TEST_F(QueueKeys, ARepeatAddsNothingAtAnyStageAndAnotherBodyIsRefused) {
  const auto check = [&](int expected) {
    for (int round = 0; round < 2; ++round) {
      EXPECT_THAT(once("k", "body"), HasNumbers(1, 1, 1));
      EXPECT_THAT(once("k", "other"), FailsWith(EEXIST));
      EXPECT_EQ(state("k"), expected);
      queue.restart();
    }
  };
  EXPECT_THAT(once("k", "body"), HasNumbers(1, 1, 0));
  check(PERDURE_JOB_WAITING);
  take();
  check(PERDURE_JOB_TAKEN);
  ack(1, "plan");
  check(PERDURE_JOB_DONE);

  EXPECT_THAT(job("k"), HasString("plan"));
  EXPECT_THAT(length(), HasNumbers(0, 0));
}

TEST_F(QueueKeys, OnAFullDiskAnAckWaitsOnlyIfItLeavesMoreThanItFrees) {
  const std::string result(20'000, 'r');
  once("large", std::string(result.size(), 'b'));
  producer.call(feed, make_operation(PERDURE_OP_ENQUEUE, {}, {"no key"}));
  once("small", "body");
  for (int job = 0; job < 3; ++job) take();
  fake_disk().full = true;
  producer.start(feed, make_operation(PERDURE_OP_ENQUEUE, {}, {std::string(100'000, 'x')}));
  world.run_for(100ms);
  // As when the reserve is drawn on. The server counts as full for a second.
  fake_disk().full = false;

  for (const std::int64_t id : {1, 2, 3}) {
    const CallId call = life.start(jobs, make_operation(PERDURE_OP_ACK, {id}, {result}));
    world.run_for(100ms);
    EXPECT_EQ(life.answered(call), id != 3) << id;
  }
}

TEST_F(QueueKeys, EachClientAndEachQueueHasKeysOfItsOwn) {
  Handle root = life.attach(queue.name);
  Handle other = life.open(root, make_operation(PERDURE_OP_OPEN_QUEUE, {}, {"other"}));
  once("k", "body", "ann");

  EXPECT_THAT(job("k", 0, "bob"), FailsWith(ENOENT));
  EXPECT_THAT(life.call(other, make_operation(PERDURE_OP_JOB, {}, {"k", "ann"})),
              FailsWith(ENOENT));
  EXPECT_THAT(once("k", "other", "bob"), HasNumbers(2, 1, 0));
}

TEST_F(QueueKeys, ABatchHasAResultForEachJobAndAPlainMessageHasNone) {
  EXPECT_THAT(batch("k", {"a", "", "c"}), HasNumbers(1, 3, 0));
  producer.call(feed, enqueue("plain"));
  EXPECT_THAT(batch("k", {"a", "", "c"}), HasNumbers(1, 3, 1));
  EXPECT_THAT(batch("k", {"a", "c", ""}), FailsWith(EEXIST));
  for (int count = 0; count < 4; ++count) take();

  ack(2, "second");
  queue.restart();
  ack(4, "dropped");
  ack(3, "third");

  EXPECT_THAT(job("k", 0), HasNumbers(1, PERDURE_JOB_TAKEN, 3, 1));
  EXPECT_THAT(job("k", 1), HasString("second"));
  EXPECT_THAT(job("k", 2), HasString("third"));
  EXPECT_THAT(job("k", 3), FailsWith(ENOENT));
  EXPECT_THAT(job("k", -1), FailsWith(ENOENT));
}

TEST_F(QueueKeys, WhatPassesALimitIsRefusedWhole) {
  EXPECT_THAT(once("", "body"), FailsWith(EINVAL));
  EXPECT_THAT(once(std::string(PERDURE_KEY_MAX + 1, 'k'), "body"), FailsWith(EINVAL));
  EXPECT_THAT(batch("k", {}), FailsWith(EINVAL));
  EXPECT_THAT(batch("k", std::vector<std::string>(PERDURE_BATCH_MAX + 1)), FailsWith(EMSGSIZE));
  const std::string packed = calls::pack_batch({{"one", "two"}});
  for (const std::size_t size : {9, 13}) {
    const auto cut =
        make_operation(PERDURE_OP_ENQUEUE_BATCH_ONCE, {}, {packed.substr(0, size), "k"});
    EXPECT_THAT(producer.call(feed, cut), FailsWith(EINVAL));
  }
  EXPECT_THAT(length(), HasNumbers(0, 0));

  once("k", "body");
  EXPECT_THAT(ack(take(), std::string(PERDURE_RESULT_MAX + 1, 'r')), FailsWith(EMSGSIZE));
  EXPECT_THAT(ack(1, std::string(PERDURE_RESULT_MAX, 'r')), Succeeds());
}

TEST_F(QueueKeys, AWaitEndsWithItsOwnJobAndHoldsUpNoTaker) {
  once("first", "body");
  once("second", "body");
  const CallId first = await("first");
  const CallId second = await("second");
  take();
  take();
  const CallId taker = life.start(jobs, make_operation(PERDURE_OP_TAKE_WAIT));
  world.run_for(100ms);
  producer.call(feed, enqueue("plain"));
  EXPECT_THAT(life.wait(taker), HasString("plain"));
  queue.restart();

  ack(2, "plan");

  EXPECT_THAT(producer.wait(second), HasString("plan"));
  EXPECT_FALSE(producer.answered(first));
  life.call(jobs, make_operation(PERDURE_OP_SET_ASIDE, {1}, {"no route"}));
  EXPECT_THAT(producer.wait(first), HasString("no route"));
}

TEST_F(QueueKeys, EveryWayOutOfTheQueueShowsInTheState) {
  once("bad", "body");
  once("gone", "body");
  life.call(jobs, make_operation(PERDURE_OP_SET_ASIDE, {take()}));
  EXPECT_EQ(state("bad"), PERDURE_JOB_SET_ASIDE);
  EXPECT_EQ(state("gone"), PERDURE_JOB_WAITING);

  life.call(jobs, make_operation(PERDURE_OP_DISCARD, {1}));
  life.call(jobs, make_operation(PERDURE_OP_DEQUEUE));

  EXPECT_EQ(state("bad"), PERDURE_JOB_DISCARDED);
  EXPECT_EQ(state("gone"), PERDURE_JOB_DEQUEUED);
}

TEST_F(QueueKeys, AKeyLastsUntilItsLastJobHasFinishedAndThenForItsTerm) {
  EXPECT_THAT(keep(60, 0), HasNumbers(60, std::int64_t{4} << 30));
  batch("k", {"a", "b"});
  ack(take(), "plan");
  world.run_for(10min);
  ack(take(), "plan");
  world.run_for(55s);
  queue.restart();
  EXPECT_THAT(job("k"), HasString("plan"));

  world.run_for(15s);

  EXPECT_THAT(job("k"), FailsWith(ENOENT));
  queue.stop();
  EXPECT_EQ(queue.count("keys") + queue.count("endings") + queue.count("key_space"), 0);
  queue.restart();
  EXPECT_THAT(once("k", "other"), HasNumbers(3, 1, 0));
}

TEST_F(QueueKeys, NoStepOfTheWallClockShortensOrLengthensATerm) {
  keep(60, 0);
  for (const Duration step : {48h, -96h}) {
    once("k", "body");
    ack(take(), "plan");
    world.step_wall_time(step);
    world.run_for(55s);
    EXPECT_THAT(job("k"), HasString("plan"));
    world.run_for(10s);
    EXPECT_THAT(job("k"), FailsWith(ENOENT));
  }
}

TEST_F(QueueKeys, AnOutageUsesNoneOfATermAndManyRestartsDoNotKeepItFromEnding) {
  keep(60, 0);
  once("k", "body");
  ack(take(), "plan");
  for (int outages = 0; outages < 8; ++outages) {
    if (outages < 6) {
      EXPECT_THAT(job("k"), HasString("plan"));
    }
    world.run_for(10s);
    queue.stop();
    world.run_for(1h);
    queue.restart();
  }
  EXPECT_THAT(job("k"), FailsWith(ENOENT));
}

TEST_F(QueueKeys, ANewTermAppliesToTheFinishedKeysOfItsOwnQueue) {
  Handle root = life.attach(queue.name);
  Handle other = life.open(root, make_operation(PERDURE_OP_OPEN_QUEUE, {}, {"other"}));
  life.call(other, make_operation(PERDURE_OP_KEEP_KEYS, {20, 0}));
  keep(10, 0);
  once("k", "body");
  ack(take(), "plan");
  life.call(other, make_operation(PERDURE_OP_ENQUEUE_ONCE, {}, {"body", "k"}));
  life.call(other, make_operation(PERDURE_OP_DEQUEUE));
  world.run_for(5s);

  keep(3600, 0);
  world.run_for(10min);
  EXPECT_THAT(job("k"), HasString("plan"));
  EXPECT_THAT(life.call(other, make_operation(PERDURE_OP_JOB, {}, {"k"})), FailsWith(ENOENT));

  keep(60, 0);
  world.run_for(3s);
  EXPECT_THAT(job("k"), FailsWith(ENOENT));
}

TEST_F(QueueKeys, ThoseOfFormat6KeepTheirSpacingAndAreNotChargedForTheOutage) {
  keep(60, 0);
  for (const char* key : {"early", "late"}) {
    once(key, "body");
    ack(take(), "plan");
  }
  queue.stop();
  const Duration expiry = world.loop().wall_time() + 60s;
  using kit::sqlite::Database;
  auto database = Database::open(queue.folder / "server.db", Database::Mode::read_write).value();
  database->script(R"(
    DROP INDEX finished_keys;
    ALTER TABLE keys RENAME finished_ns TO expiry_ns;
    CREATE INDEX keys_by_expiry ON keys (expiry_ns) WHERE unfinished = 0;
    ALTER TABLE key_terms DROP origin_ns;
    UPDATE versions SET version = 6 WHERE owner = 'queue')");
  database->run("UPDATE keys SET expiry_ns = iif(first = 1, ?, ?)", (expiry - 30s).count(),
                expiry.count());
  ASSERT_TRUE(database->status());
  database.reset();
  world.run_for(1h);
  queue.restart();
  once("new", "body");

  world.run_for(25s);
  EXPECT_THAT(job("early"), HasString("plan"));
  ack(take(), "plan");
  queue.restart();
  world.run_for(30s);
  EXPECT_THAT(job("early"), FailsWith(ENOENT));
  EXPECT_THAT(job("late"), HasString("plan"));
  world.run_for(25s);
  EXPECT_THAT(job("late"), FailsWith(ENOENT));
  EXPECT_THAT(job("new"), HasString("plan"));
  world.run_for(10s);
  EXPECT_THAT(job("new"), FailsWith(ENOENT));
}

TEST_F(QueueKeys, AClientThatFillsItsSpaceLosesNoKeyAndHindersNoOther) {
  keep(60, 1000);
  once("first", "body", "ann");
  ack(take(), std::string(900, 'r'));

  EXPECT_THAT(once("second", "body", "ann"), FailsWith(EDQUOT));
  EXPECT_THAT(once("first", "body", "ann"), HasNumbers(1, 1, 1));
  EXPECT_THAT(once("second", "body", "bob"), Succeeds());
  world.run_for(70s);
  EXPECT_THAT(once("second", "body", "ann"), Succeeds());
}

TEST_F(QueueKeys, KeysOutlastManyFlushesAndAllExpire) {
  constexpr int count = 1500;
  const auto result_of = [](int number) {
    return std::string(20'000, 'r') + std::to_string(number);
  };
  keep(3600, 0);
  for (int number = 0; number < count; ++number) {
    once(std::to_string(number), "body");
    ack(take(), result_of(number));
  }
  for (int number = 0; number < count; number += 7) {
    ASSERT_THAT(once(std::to_string(number), "body"), HasNumbers(number + 1, 1, 1));
    ASSERT_THAT(job(std::to_string(number)), HasString(result_of(number)));
  }

  world.run_for(61min);

  queue.stop();
  EXPECT_EQ(queue.count("keys") + queue.count("endings") + queue.count("key_space"), 0);
}

// Flushes in the background, restarts and expiries fall at any point in a key's life.
TEST_F(QueueKeys, RandomCallsAgreeWithAModel) {
  struct Known {
    std::int64_t id = 0;
    std::optional<Duration> done_at;
  };
  constexpr Duration term = 3s;
  const std::string result(3000, 'r');
  std::mt19937_64 random(1);
  std::map<std::string, Known> known;
  std::deque<std::string> unfinished;
  std::int64_t last_id = 0;
  int expired = 0;
  keep(term / 1s, 0);
  for (int step = 0; step < 8000; ++step) {
    if (random() % 200 == 0) world.run_for(random() % 4000 * 1ms);
    if (random() % 1000 == 0) queue.restart();
    if (random() % 2 == 0 && !unfinished.empty()) {
      Known& oldest = known[unfinished.front()];
      oldest.done_at = world.loop().wall_time();
      ASSERT_EQ(take(), oldest.id);
      ASSERT_THAT(ack(oldest.id, result + unfinished.front()), Succeeds());
      unfinished.pop_front();
    }
    const std::string key = std::to_string(random() % 700);
    Known& one = known[key];
    const Outcome state = job(key);
    const Outcome added = once(key, "body");
    if (added.numbers(2) == 1) {
      ASSERT_EQ(added.numbers(0), one.id);
      ASSERT_THAT(state, HasString(one.done_at ? result + key : ""));
      continue;
    }
    if (one.id != 0) {
      ASSERT_TRUE(one.done_at && world.loop().wall_time() >= *one.done_at + term) << key;
      ++expired;
    }
    ASSERT_EQ(added.numbers(0), ++last_id);
    one = {last_id};
    unfinished.push_back(key);
  }
  EXPECT_GT(expired, 1000);
}

}  // namespace
}  // namespace perdure::testing
