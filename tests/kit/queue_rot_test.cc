// A stopped queue server's database is damaged. No taker may be given what was not enqueued.

#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

struct QueueRot : QueueTest {
  /// Enqueues the bodies, and flips a bit of the one that holds "pay 100".
  void enqueue_and_spoil(const std::vector<std::string>& bodies, bool is_under_seal = true) {
    for (const std::string& body : bodies) producer.call(feed, enqueue(body));
    producer.settle(feed);
    queue.restart();
    queue.stop();
    const Path file = queue.folder / "server.db";
    std::string bytes = read_file(file).value();
    for (std::size_t at = 0; (at = bytes.find("pay 100", at)) != std::string::npos;) {
      bytes[at + 4] ^= 0x08;
      if (is_under_seal) flip_under_seal(file, at + 4, 0x08);
    }
    ASSERT_TRUE(is_under_seal || replace_file(file, bytes));
    queue.restart();
  }

  Outcome ask(std::uint32_t code) { return life.call(jobs, make_operation(code)); }
  Outcome ask(std::uint32_t code, std::int64_t id) {
    return life.call(jobs, make_operation(code, {id}));
  }
};

TEST_F(QueueRot, ABitThatFlipsOnTheDiskCostsNoMessage) {
  enqueue_and_spoil({"pay 100", "pay 200"}, /*is_under_seal=*/false);

  EXPECT_THAT(ask(PERDURE_OP_DEQUEUE), HasString("pay 100"));
  EXPECT_THAT(ask(PERDURE_OP_DEQUEUE), HasString("pay 200"));
}

TEST_F(QueueRot, ADamagedMessageIsSetAsideAndTheNextIsTaken) {
  enqueue_and_spoil({"pay 100", "pay 200"});

  EXPECT_THAT(ask(PERDURE_OP_TAKE), HasString("pay 200"));

  EXPECT_THAT(ask(PERDURE_OP_QUEUE_STATUS), HasNumbers(0, 1, 1, 3));
  EXPECT_THAT(ask(PERDURE_OP_PEEK, 1), FailsWith(EBADMSG));
  EXPECT_THAT(ask(PERDURE_OP_DISCARD, 1), Succeeds());
}

TEST_F(QueueRot, SoIsOneWhosePageHasStoppedTheServerUntilAVacuum) {
  for (const char* body : {"pay 100", "pay 200"}) producer.call(feed, enqueue(body));
  producer.settle(feed);
  queue.restart();
  queue.stop();
  const Path file = queue.folder / "server.db";
  std::string bytes = read_file(file).value();
  for (std::size_t at = 0; (at = bytes.find("pay 100", at)) != std::string::npos;) {
    bytes.replace(at, 7, "pay 999");
  }
  ASSERT_TRUE(replace_file(file, bytes));
  const auto started = queue.try_start();
  ASSERT_FALSE(started);
  EXPECT_THAT(started.error().message, HasSubstr("runbook"));

  run_in_plain_sqlite(file, "VACUUM");
  queue.restart();

  EXPECT_THAT(ask(PERDURE_OP_TAKE), HasString("pay 200"));
  EXPECT_THAT(ask(PERDURE_OP_PEEK, 1), FailsWith(EBADMSG));
}

TEST_F(QueueRot, SoIsALargeOne) {
  enqueue_and_spoil({"pay 100" + std::string(100'000, '.'), "pay 200"});

  EXPECT_THAT(ask(PERDURE_OP_DEQUEUE), HasString("pay 200"));

  EXPECT_THAT(ask(PERDURE_OP_QUEUE_STATUS), HasNumbers(0, 0, 1, 3));
}

TEST_F(QueueRot, SoIsTheOnlyOneAndAgainWhenItIsRequeued) {
  enqueue_and_spoil({"pay 100"});

  for (int turn = 0; turn < 2; ++turn) {
    EXPECT_THAT(ask(PERDURE_OP_TAKE), FailsWith(EAGAIN));
    world.run_for(3s);

    EXPECT_THAT(ask(PERDURE_OP_QUEUE_STATUS), HasNumbers(0, 0, 1, 3));
    EXPECT_THAT(ask(PERDURE_OP_REQUEUE, 1), Succeeds());
  }
}

}  // namespace
}  // namespace perdure::testing
