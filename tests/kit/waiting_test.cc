#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

struct Waiting : QueueTest {
  CallId start_waiting(Life& who, Handle& handle) {
    const CallId call = who.start(handle, make_operation(PERDURE_OP_DEQUEUE_WAIT));
    world.run_for(100ms);
    EXPECT_FALSE(who.answered(call));
    return call;
  }
};

TEST_F(Waiting, WaitersAreServedOldestFirstAndBeforeNewcomers) {
  Handle second = open_jobs(life);
  const CallId first_call = start_waiting(life, jobs);
  const CallId second_call = start_waiting(life, second);

  producer.start(feed, enqueue("one"));
  const CallId newcomer = producer.start(feed, make_operation(PERDURE_OP_DEQUEUE));
  producer.start(feed, enqueue("two"));

  EXPECT_THAT(life.wait(first_call), HasString("one"));
  EXPECT_THAT(life.wait(second_call), HasString("two"));
  EXPECT_THAT(producer.wait(newcomer), FailsWith(EAGAIN));
}

TEST_F(Waiting, CallsBehindAWaiterKeepTheirOrder) {
  const CallId waiter = start_waiting(life, jobs);
  const CallId behind = life.start(jobs, enqueue("mine"));
  world.run_for(1s);
  EXPECT_FALSE(life.answered(behind));

  producer.call(feed, enqueue("theirs"));

  EXPECT_THAT(life.wait(behind), Succeeds());
  EXPECT_THAT(life.wait(waiter), HasString("theirs"));
}

TEST_F(Waiting, WaitOutlastsAServerRestartAndAQuietHour) {
  const CallId waiter = start_waiting(life, jobs);
  queue.restart();
  world.run_for(1h);
  EXPECT_EQ(node.tap.dials, 2);

  producer.call(feed, enqueue("one"));

  EXPECT_THAT(life.wait(waiter), HasString("one"));
}

TEST_F(Waiting, ManyMoreWaitersThanCreditDoNotBlockTheirWaker) {
  std::vector<CallId> waiters;
  for (int count = 0; count < 600; ++count) {
    Handle handle = open_jobs(life);
    waiters.push_back(life.start(handle, make_operation(PERDURE_OP_DEQUEUE_WAIT)));
  }

  for (std::size_t index = 0; index < waiters.size(); ++index) {
    producer.start(feed, enqueue(std::to_string(index)));
  }

  for (std::size_t index = 0; index < waiters.size(); ++index) {
    ASSERT_THAT(life.wait(waiters[index]), HasString(std::to_string(index)));
  }
}

struct Awaiting : Waiting {
  Awaiting() {
    for (int count = 0; count < 5; ++count) {
      Handle handle = open_jobs(life);
      awaiters.push_back(life.start(handle, make_operation(PERDURE_OP_AWAIT_MESSAGE)));
    }
    world.run_for(100ms);
  }
  std::ptrdiff_t told_after(Duration time) {
    world.run_for(time);
    return std::ranges::count_if(awaiters, [&](CallId call) { return life.answered(call); });
  }

  std::vector<CallId> awaiters;
};

TEST_F(Awaiting, EachMessageTellsOneCaller) {
  producer.call(feed, enqueue("one"));
  producer.call(feed, enqueue("two"));
  EXPECT_EQ(told_after(100ms), 2);

  life.call(jobs, make_operation(PERDURE_OP_DEQUEUE));
  life.call(jobs, make_operation(PERDURE_OP_DEQUEUE));

  EXPECT_EQ(told_after(10s), 2);
}

TEST_F(Awaiting, AMessageThatNobodyFetchesTellsTheRest) {
  producer.call(feed, enqueue("one"));

  EXPECT_EQ(told_after(2s), 5);
}

TEST_F(Awaiting, AMessageThatAWaiterTakesTellsNobody) {
  const CallId taker = start_waiting(life, jobs);

  producer.call(feed, enqueue("one"));

  EXPECT_THAT(life.wait(taker), HasString("one"));
  EXPECT_EQ(told_after(10s), 0);
}

TEST_F(Waiting, OtherCallersPassAFloodOfWokenWaitersButTakeNothingOfTheirs) {
  constexpr int count = 30;
  Life hoarder(node);
  Handle hoard = open_jobs(hoarder);
  for (int added = 0; added < count; ++added) {
    producer.call(feed, enqueue(std::string(1 << 20, 'x')));
    hoarder.call(hoard, make_operation(PERDURE_OP_TAKE));
  }
  std::vector<CallId> waiters;
  for (int added = 0; added < count; ++added) {
    Handle handle = open_jobs(life);
    waiters.push_back(life.start(handle, make_operation(PERDURE_OP_TAKE_WAIT)));
  }
  Handle root = life.attach(queue.name);
  Handle other = life.open(root, make_operation(PERDURE_OP_OPEN_QUEUE, {}, {"other"}));
  Life rival(node);
  Handle same = open_jobs(rival);

  hoarder.start(hoard, make_operation(PERDURE_OP_CLOSE));
  const CallId grab = rival.start(same, make_operation(PERDURE_OP_TAKE));
  const CallId bystander = life.start(other, make_operation(PERDURE_OP_TAKE));

  EXPECT_THAT(rival.wait(grab), FailsWith(EAGAIN));
  EXPECT_THAT(life.wait(waiters.back()), Succeeds());
  const auto& order = life.answer_order;
  EXPECT_LT(std::ranges::find(order, bystander), std::ranges::find(order, waiters[2]));
}

TEST_F(Waiting, CancelBecomesTheCompletionRecord) {
  Handle checkpoint = jobs;
  const CallId waiter = start_waiting(life, jobs);

  life.session->cancel(waiter);

  EXPECT_THAT(life.wait(waiter), FailsWith(ECANCELED));
  producer.call(feed, enqueue("one"));
  EXPECT_THAT(life.call(checkpoint, make_operation(PERDURE_OP_DEQUEUE_WAIT)), FailsWith(ECANCELED));
  EXPECT_THAT(life.call(jobs, make_operation(PERDURE_OP_DEQUEUE)), HasString("one"));
}

TEST_F(Waiting, CancelThatComesTooLateGetsTheOriginalOutcome) {
  const CallId waiter = start_waiting(life, jobs);
  node.tap.lose_replies = true;
  producer.start(feed, enqueue("one"));
  world.run_for(100ms);

  life.session->cancel(waiter);
  node.tap.reset_links();

  EXPECT_THAT(life.wait(waiter), HasString("one"));
}

TEST_F(Waiting, CloseCancelsTheWaitersAheadOfIt) {
  const CallId first = start_waiting(life, jobs);
  const CallId second = start_waiting(life, jobs);

  EXPECT_THAT(life.call(jobs, make_operation(PERDURE_OP_CLOSE)), Succeeds());

  EXPECT_THAT(life.wait(first), FailsWith(ECANCELED));
  EXPECT_THAT(life.wait(second), FailsWith(ECANCELED));
}

TEST_F(Waiting, EndingIsAnsweredLastEvenIfItWasSentFirst) {
  const CallId ending = life.end(queue.name);
  const CallId waiter = life.start(jobs, make_operation(PERDURE_OP_TAKE_WAIT));

  EXPECT_THAT(life.wait(ending), Succeeds());

  EXPECT_THAT(life.wait(waiter), FailsWith(ECANCELED));
  EXPECT_EQ(life.answer_order.back(), ending);
}

TEST_F(Waiting, LifeThatHasGoneTakesNothing) {
  start_waiting(life, jobs);

  life.session.reset();
  world.run_for(100ms);
  producer.call(feed, enqueue("one"));

  EXPECT_THAT(producer.call(feed, make_operation(PERDURE_OP_QUEUE_LENGTH)), HasNumbers(1, 0));
}

TEST_F(Waiting, ZombiesWaitYieldsToItsSuccessors) {
  Handle checkpoint = jobs;
  start_waiting(life, jobs);
  Node other(world);
  Life resumed(other, life.next_life());
  const CallId successor = start_waiting(resumed, checkpoint);

  producer.call(feed, enqueue("one"));

  EXPECT_THAT(resumed.wait(successor), HasString("one"));
  EXPECT_TRUE(life.fenced);
}

TEST_F(Waiting, NodeThatHasGoneTakesNothing) {
  {
    Node other(world);
    Life resumed(other, life.next_life());
    start_waiting(resumed, jobs);
  }
  world.run_for(100ms);

  producer.call(feed, enqueue("one"));

  EXPECT_THAT(producer.call(feed, make_operation(PERDURE_OP_QUEUE_LENGTH)), HasNumbers(1, 0));
}

TEST_F(Waiting, TwoCopiesOfOneWaitGetTheSameMessage) {
  Handle checkpoint = jobs;
  const CallId first = start_waiting(life, jobs);
  Handle bystanders = open_jobs(producer);
  start_waiting(producer, bystanders);
  Life twin(node, life.caller);
  const CallId copy = start_waiting(twin, checkpoint);

  producer.call(feed, enqueue("one"));

  EXPECT_THAT(life.wait(first), HasString("one"));
  EXPECT_THAT(twin.wait(copy), HasString("one"));
}

TEST_F(Waiting, EndingFromAnotherSessionCancelsTheProcessesWaits) {
  const CallId waiter = start_waiting(life, jobs);
  Life farewell(node, life.caller);

  farewell.end(queue.name);

  EXPECT_THAT(life.wait(waiter), FailsWith(ECANCELED));
}

}  // namespace
}  // namespace perdure::testing
