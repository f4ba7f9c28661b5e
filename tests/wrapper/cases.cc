// The C++ wrapper against real servers. cases.py has the same cases for Python.

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/wait.h>

#include <csignal>
#include <iostream>
#include <perdure/perdure.hpp>
#include <thread>

namespace {

using namespace std::chrono_literals;
using perdure::Lease;
using perdure::Ledger;
using perdure::Queue;

template <typename T>
int error_of(const perdure::Expected<T>& outcome) {
  return outcome ? 0 : outcome.error().code;
}

Queue open_queue(std::string_view name) { return Queue::open("queue-0", name).value(); }

TEST(Handle, AServerThatWasNotGrantedIsRefusedByName) {
  const auto handle = perdure::Handle::attach("ledger-9");
  ASSERT_FALSE(handle);
  EXPECT_TRUE(handle.error().message.contains("ledger-9"));
}

TEST(Queue, ALargeMessageComesBackWhole) {
  const Queue queue = open_queue("large");
  const std::string body = std::string(500'000, '\0') + "end";
  const std::int64_t id = queue.enqueue(body).value();

  const perdure::Message message = queue.dequeue().value();
  EXPECT_EQ(message.id(), id);
  EXPECT_TRUE(message.body() == body);
  EXPECT_EQ(error_of(queue.try_dequeue()), EAGAIN);
}

TEST(Queue, AJobUnderAKeyIsAddedOnceAndItsResultCanBeAwaited) {
  const Queue queue = open_queue("keyed");
  const perdure::Enqueued first = queue.enqueue_once("order", "job").value();
  EXPECT_FALSE(first.repeated);
  EXPECT_TRUE(queue.start_enqueue_once("order", "job").wait().value().repeated);
  EXPECT_EQ(error_of(queue.enqueue_once("order", "other")), EEXIST);
  EXPECT_EQ(queue.enqueue_batch_once("batch", {"a", "b"}).value().count, 2);
  EXPECT_EQ(error_of(queue.await_job("order", 0, 50ms)), ETIMEDOUT);

  std::jthread worker([] { open_queue("keyed").take().value().ack("plan").value(); });

  const perdure::JobStatus done = queue.await_job("order").value();
  EXPECT_EQ(done.id, first.id);
  EXPECT_EQ(done.state, perdure::JobState::done);
  EXPECT_EQ(done.result, "plan");
  EXPECT_EQ(queue.job("batch", 1).value().state, perdure::JobState::waiting);
  EXPECT_EQ(error_of(queue.job("unknown")), ENOENT);
}

TEST(Queue, AClosedQueuesJobIsSetAsideAtTheNextTake) {
  const Queue queue = open_queue("lent");
  queue.enqueue("job").value();
  EXPECT_EQ(open_queue("lent").take().value().body(), "job");

  queue.enqueue("next").value();
  const perdure::Job next = queue.take().value();
  EXPECT_EQ(next.body(), "next");
  next.ack().value();
  EXPECT_EQ(queue.list_set_aside().value().size(), 1);
  EXPECT_EQ(queue.length().value().waiting + queue.length().value().taken, 0);
}

TEST(Queue, AJobThatIsSetAsideCanBeListedAndRequeuedOrDiscarded) {
  const Queue queue = open_queue("aside");
  queue.limit_deliveries(2).value();
  const std::int64_t first = queue.enqueue("first").value();
  const std::int64_t second = queue.enqueue("second").value();
  queue.take().value().release().value();
  const perdure::Job job = queue.take().value();
  EXPECT_EQ(std::pair(job.body(), job.deliveries()), std::pair(std::string("first"), 2L));
  job.release().value();
  queue.take().value().set_aside("no such carrier").value();

  EXPECT_EQ(queue.list_set_aside(0, 1).value().size(), 1);
  const perdure::SetAside last = queue.list_set_aside(first).value().at(0);
  EXPECT_EQ(std::tie(last.id, last.deliveries, last.taker, last.reason, last.body),
            std::tuple(second, 1, "cases", "no such carrier", "second"));
  queue.discard(first).value();
  queue.requeue(second).value();
  EXPECT_EQ(error_of(queue.requeue(second)), ENOENT);
  EXPECT_EQ(queue.take().value().body(), "second");
  EXPECT_TRUE(queue.list_set_aside().value().empty());
}

TEST(Ledger, ATransferWithAKeyHappensOnce) {
  const Ledger ledger = Ledger::open("ledger-0").value();
  ledger.open_account("firm", 100).value();
  ledger.open_account("driver").value();
  const auto first = ledger.transfer_once("a-17", "firm", "driver", 30).value();
  const auto again = ledger.start_transfer_once("a-17", "firm", "driver", 30).wait().value();
  EXPECT_FALSE(first.repeated);
  EXPECT_EQ(std::tie(again.entry, again.to_balance, again.repeated),
            std::tuple(first.entry, 30, true));
}

TEST(Queue, ATakeThatTimedOutOrWasDroppedTakesNothingLater) {
  const Queue queue = open_queue("late");
  EXPECT_EQ(error_of(queue.take(10ms)), ETIMEDOUT);
  (void)queue.start_take();
  queue.enqueue("job").value();
  EXPECT_EQ(queue.length().value().waiting, 1);
}

TEST(Queue, ADequeueWithATimeoutGetsWhatIsThereOrComesInTime) {
  const Queue queue = open_queue("timed");
  EXPECT_EQ(error_of(queue.dequeue(10ms)), ETIMEDOUT);
  queue.enqueue("there").value();
  EXPECT_EQ(queue.dequeue(0ms).value().body(), "there");

  const std::jthread sender([] { open_queue("timed").enqueue("in time").value(); });
  EXPECT_EQ(queue.dequeue(1h).value().body(), "in time");
}

TEST(Queue, ADroppedCallGivesItsMessageBackEvenToALaterOne) {
  const Queue queue = open_queue("dropped");
  const std::int64_t id = queue.enqueue("job").value();
  std::optional take(queue.start_take());
  EXPECT_EQ(queue.length().value().taken, 1);
  std::optional dequeue(queue.start_dequeue());

  take.reset();
  EXPECT_EQ(queue.length().value().taken, 0);
  dequeue.reset();

  const perdure::Message message = queue.try_dequeue().value();
  EXPECT_EQ(message.body(), "job");
  EXPECT_EQ(message.id(), id);
}

TEST(Call, ATimeoutGivesUpTheWaitButNotTheCall) {
  const Queue queue = open_queue("slow");
  auto call = queue.start_dequeue();
  EXPECT_EQ(error_of(call.wait(10ms)), ETIMEDOUT);
  EXPECT_TRUE(call.in_flight());

  const std::jthread sender([] { open_queue("slow").enqueue("at last").value(); });
  pollfd ready{.fd = queue.handle().descriptor(), .events = POLLIN};
  EXPECT_EQ(::poll(&ready, 1, -1), 1);
  EXPECT_EQ(call.wait().value().body(), "at last");
  EXPECT_EQ(error_of(call.wait()), EALREADY);
}

TEST(Ledger, PipelinedTransfersApplyInOrderUntilTheMoneyRunsOut) {
  const Ledger ledger = Ledger::open("ledger-0").value();
  ledger.open_account("payer", 100).value();
  ledger.open_account("payee").value();
  std::vector<perdure::Call<Ledger::Transfer>> calls;
  calls.reserve(101);
  for (int count = 0; count <= 100; ++count) {
    calls.push_back(ledger.start_transfer("payer", "payee", 1));
  }

  EXPECT_EQ(error_of(calls[100].wait()), EDQUOT);
  for (int index = 99; index >= 0; --index) {
    EXPECT_EQ(calls[index].wait().value().to_balance, index + 1);
  }
  EXPECT_EQ(ledger.balance("payer").value(), 0);
}

TEST(Journal, AnAppendGivesTheNewEnd) {
  EXPECT_EQ(perdure::journal("notes").append("one\n").value(), 4);
  perdure::journal("notes").trim(4).value();
  EXPECT_EQ(perdure::journal("notes").append("two\n").value(), 8);
  EXPECT_EQ(error_of(perdure::journal("a/b").append("x")), EINVAL);
}

TEST(Lease, OnceAnotherHoldsItTheOldHolderIsFenced) {
  const Queue queue = open_queue("fenced");
  Lease old = Lease::acquire(queue.handle(), "depot", 50ms).value();
  auto successor = Lease::acquire(queue.handle(), "depot", 1h);
  while (error_of(successor) == EAGAIN) successor = Lease::acquire(queue.handle(), "depot", 1h);

  EXPECT_FALSE(old.held());
  EXPECT_GT(successor.value().token(), old.token());
  EXPECT_EQ(error_of(queue.under(old).enqueue("late")), ENOLCK);
  EXPECT_EQ(error_of(old.renew()), ENOLCK);
  EXPECT_EQ(error_of(queue.under(*successor).enqueue("in time")), 0);
}

TEST(Lease, AHandleStaysUnderEachUntilThatNameIsAcquiredAgain) {
  const Queue queue = open_queue("under two");
  Lease depot = Lease::acquire(queue.handle(), "depot", 1h).value();
  const Lease namesake = Lease::acquire(open_queue("other depot").handle(), "depot", 1h).value();
  const Queue both = queue.under(depot).under(namesake);
  EXPECT_EQ(error_of(both.enqueue("in time")), 0);

  depot.release().value();
  depot = Lease::acquire(queue.handle(), "depot", 1h).value();

  EXPECT_EQ(error_of(both.enqueue("late")), ENOLCK);
  EXPECT_EQ(error_of(both.under(depot).enqueue("again")), 0);
}

TEST(Lease, ATokenThatAnotherServerAlsoGaveDisplacesNoGuard) {
  const Queue queue = open_queue("same token");
  Lease payroll = Lease::acquire(queue.handle(), "payroll", 1h).value();
  const Lease audit = Lease::acquire(queue.handle(), "audit", 1h).value();
  // As another server's "audit" would, with the token of this one's "payroll".
  auto& subjects = perdure::detail::LeaseSubjects::all();
  subjects.add(payroll.token(), subjects.of(audit.token()));
  payroll.release().value();

  EXPECT_EQ(error_of(queue.under(payroll).under(audit).enqueue("x")), ENOLCK);
  const auto by_tokens = queue.handle().under(payroll.token()).under(audit.token());
  EXPECT_EQ(error_of(by_tokens.call({PERDURE_OP_ENQUEUE, {}, {"x"}})), ENOLCK);
}

TEST(Lease, TheTokenOfOneThatIsGoneIsStillReplacedByName) {
  const perdure::Handle queue = open_queue("old token").handle();
  const std::uint64_t old = Lease::acquire(queue, "depot", 1h).value().token();
  const Lease depot = Lease::acquire(queue, "depot", 1h).value();
  const perdure::Request enqueue{PERDURE_OP_ENQUEUE, {}, {"job"}};

  EXPECT_EQ(error_of(queue.under(old).call(enqueue)), ENOLCK);
  EXPECT_EQ(error_of(queue.under(old).under(depot.token()).call(enqueue)), 0);
}

TEST(Lease, ItIsReleasedAtTheEndOfItsScope) {
  const Queue queue = open_queue("scoped");
  {
    const Lease lease = Lease::acquire(queue.handle(), "depot", 1h).value();
    EXPECT_EQ(error_of(Lease::acquire(queue.handle(), "depot", 1h)), EAGAIN);
  }
  EXPECT_EQ(error_of(Lease::acquire(queue.handle(), "depot", 1h)), 0);
}

TEST(Lease, AChildThatLeavesItsScopeDoesNotReleaseIt) {
  const Queue queue = open_queue("forked");
  pid_t child = 0;
  {
    Lease lease = Lease::acquire(queue.handle(), "depot", 1h).value();
    child = ::fork();
    if (child != 0) {
      ASSERT_EQ(::waitpid(child, nullptr, 0), child);
      EXPECT_EQ(error_of(lease.renew()), 0);
    }
  }
  if (child == 0) ::_exit(0);
  EXPECT_EQ(error_of(Lease::acquire(queue.handle(), "depot", 1h)), 0);
}

TEST(Lease, AChildsCopyIsNotHeldUntilTheChildRenewsIt) {
  Lease lease = Lease::acquire(open_queue("inherited").handle(), "depot", 1h).value();
  const pid_t child = ::fork();
  if (child == 0) ::_exit(!lease.held() && lease.renew() && lease.held() ? 0 : 1);
  int ending = -1;
  ASSERT_EQ(::waitpid(child, &ending, 0), child);
  EXPECT_EQ(ending, 0);
  EXPECT_TRUE(lease.held());
}

TEST(Lease, AChildsReleaseEndsItInItsParent) {
  const Queue queue = open_queue("released below");
  Lease lease = Lease::acquire(queue.handle(), "depot", 1h).value();
  const Lease other = Lease::acquire(queue.handle(), "yard", 1h).value();
  const pid_t child = ::fork();
  if (child == 0) ::_exit(error_of(lease.release()));
  ASSERT_EQ(::waitpid(child, nullptr, 0), child);
  const Lease rival = Lease::acquire(queue.handle(), "depot", 1h).value();
  EXPECT_FALSE(lease.held());
  EXPECT_EQ(error_of(lease.renew()), ENOLCK);
  EXPECT_TRUE(rival.held() && other.held());
}

TEST(Lease, AParentsReleaseEndsItInAChildThatHasRenewedIt) {
  const Queue queue = open_queue("released above");
  Lease lease = Lease::acquire(queue.handle(), "depot", 1h).value();
  const pid_t child = ::fork();
  if (child == 0) ::_exit(lease.renew() && ::raise(SIGSTOP) == 0 && !lease.held() ? 0 : 1);
  int ending = -1;
  ASSERT_EQ(::waitpid(child, &ending, WUNTRACED), child);
  EXPECT_EQ(error_of(lease.release()), 0);
  ::kill(child, SIGCONT);
  ASSERT_EQ(::waitpid(child, &ending, 0), child);
  EXPECT_EQ(ending, 0);
}

TEST(Call, AChildIsNotToldThatItsParentsCallWasRefused) {
  auto call = open_queue("parental").start_enqueue("tour");
  const pid_t child = ::fork();
  if (child == 0) {
    const auto outcome = call.wait();
    ::_exit(error_of(outcome) == ECHILD && outcome.error().effect_unknown ? 0 : 1);
  }
  int ending = -1;
  ASSERT_EQ(::waitpid(child, &ending, 0), child);
  EXPECT_EQ(ending, 0);
  EXPECT_EQ(error_of(call.wait()), 0);
}

TEST(Lease, ItOutlastsTheOneUnderWhichItWasAcquired) {
  const Queue queue = open_queue("nested");
  Lease outer = Lease::acquire(queue.handle(), "depot", 1h).value();
  Lease inner = Lease::acquire(queue.under(outer).handle(), "dock", 1h).value();
  outer.release().value();

  EXPECT_EQ(error_of(inner.renew()), 0);
  EXPECT_EQ(error_of(inner.release()), 0);
  EXPECT_EQ(error_of(Lease::acquire(queue.handle(), "dock", 1h)), 0);
}

TEST(Lease, AfterAResumeItIsNotHeldUntilItIsRenewed) {
  const Queue queue = open_queue("resumed");
  Lease lease = Lease::acquire(queue.handle(), "depot", 1h).value();
  EXPECT_TRUE(lease.held());

  std::cout << "crash me\n" << std::flush;
  queue.dequeue().value();

  EXPECT_GT(perdure::status().value().resumes, 0U);
  EXPECT_FALSE(lease.held());
  lease.renew().value();
  EXPECT_TRUE(lease.held());
}

}  // namespace
