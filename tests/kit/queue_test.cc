#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

struct Queue : QueueTest {
  Queue() {
    producer.call(feed, enqueue("one"));
    producer.call(feed, enqueue("two"));
  }
  Outcome length() { return producer.call(feed, make_operation(PERDURE_OP_QUEUE_LENGTH)); }
  Outcome dequeue() { return producer.call(feed, make_operation(PERDURE_OP_DEQUEUE)); }
  std::int64_t take() { return life.call(jobs, make_operation(PERDURE_OP_TAKE)).numbers(0); }
};

TEST_F(Queue, MessagesLeaveInOrderAndIdsAreNeverReused) {
  EXPECT_THAT(dequeue(), HasString("one"));
  queue.restart();
  EXPECT_THAT(dequeue(), HasString("two"));
  EXPECT_THAT(dequeue(), FailsWith(EAGAIN));

  EXPECT_THAT(producer.call(feed, enqueue("")), HasNumbers(3));
  EXPECT_THAT(dequeue(), HasString(""));
}

TEST_F(Queue, QueuesAreSeparateAndTheRootIsNone) {
  Handle root = life.attach(queue.name);
  Handle other = life.open(root, make_operation(PERDURE_OP_OPEN_QUEUE, {}, {"other"}));

  EXPECT_THAT(life.call(other, make_operation(PERDURE_OP_DEQUEUE)), FailsWith(EAGAIN));
  EXPECT_THAT(life.call(root, enqueue("x")), FailsWith(EOPNOTSUPP));
}

TEST_F(Queue, OnlyTheTakerAcknowledgesAndOnlyOnce) {
  const auto ack = make_operation(PERDURE_OP_ACK, {take()});
  queue.restart();
  EXPECT_THAT(length(), HasNumbers(1, 1));

  EXPECT_THAT(producer.call(feed, ack), FailsWith(ENOENT));
  EXPECT_THAT(life.call(jobs, ack), Succeeds());
  EXPECT_THAT(life.call(jobs, ack), FailsWith(ENOENT));
  EXPECT_THAT(length(), HasNumbers(1, 0));
}

TEST_F(Queue, TakenMessageReturnsToItsPlaceWhenTheHandleCloses) {
  const std::int64_t id = take();

  life.call(jobs, make_operation(PERDURE_OP_CLOSE));

  EXPECT_EQ(queue.audit().back().kind, "requeue");
  EXPECT_THAT(queue.audit().back().results, HasNumbers(id));
  EXPECT_THAT(dequeue(), HasString("one"));
}

TEST_F(Queue, TheUndoingOfATakeOvertakesOtherConsumersAndCountsOnce) {
  const std::int64_t id = take();
  const auto handle = static_cast<std::int64_t>(jobs.id.value());
  const CallId rival = producer.start(feed, make_operation(PERDURE_OP_TAKE));
  life.call(jobs, make_operation(PERDURE_OP_UNDO_DEQUEUE, {1, 0, 0, handle, 1}));
  EXPECT_THAT(producer.wait(rival), HasNumbers(id, 1));
  producer.call(feed, make_operation(PERDURE_OP_RELEASE, {id, 1}));
  ASSERT_EQ(take(), id);

  EXPECT_THAT(life.call(jobs, make_operation(PERDURE_OP_RELEASE, {id, 1, 0, handle, 1})),
              Succeeds());

  EXPECT_THAT(length(), HasNumbers(1, 1));
}

TEST_F(Queue, EndOfTheTakerWakesAWaiter) {
  take();
  dequeue();
  const CallId waiter = producer.start(feed, make_operation(PERDURE_OP_TAKE_WAIT));
  world.run_for(1s);

  life.end(queue.name);

  EXPECT_THAT(producer.wait(waiter), HasString("one"));
}

TEST_F(Queue, RebindSetsTakenMessagesAside) {
  take();

  queue.rebind();
  queue.restart();

  feed = open_jobs(producer);
  EXPECT_THAT(length(), HasNumbers(1, 0));
  EXPECT_THAT(producer.wait(producer.start(feed, make_operation(PERDURE_OP_QUEUE_STATUS))),
              HasNumbers(1, 0, 1, 3));
}

}  // namespace
}  // namespace perdure::testing
