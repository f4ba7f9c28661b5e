# An upgrade had another thread's paid job paid again

**How it showed.** Two threads each ran the documented loop of point, take, transfer and ack. One reached its point while the other had paid and not yet acknowledged. The new program paid that job again.

**Found by.** A tester of the clients. Release 0.1.0 has it too.

**Cause.** An upgrade returns every taken message as untouched, since its program has chosen the point. But any thread's point counted for all.

**Fix.** The kernel notes which thread was given each taken message. A point does not count while another thread or child holds one.

**Test.** `test_a_point_does_not_count_while_another_thread_holds_a_job`.

**Cost.** A pool that is never idle is not upgraded until its threads stop taking, as they can when `upgrade_wanted()` is true. A job that the thread at the point has taken and passed to
another thread is still that first thread's to vouch for. Messages that were taken under release 0.1.0 are not known.

**Failed attempts.** None. Setting such jobs aside was rejected, since each upgrade of a pool would then leave work for an operator.

**Second reader.** A tester upgraded eight kinds of worker four times each, with threads, children and executors, before and after a crash. Each of 960 jobs was paid once.
But a job whose `ack` had been refused no longer counted as held, and was paid again. And a job that a dead child had taken on an inherited handle barred every upgrade.
A thread's ack was refused under a lease that had lapsed, and its job was paid again. A message now counts as held until the program has been told
that the server let go of it, and the test has such a refusal.

**Still open.** A job that a child or thread had taken before it ended bars every point until somebody acknowledges or releases it, or its queue is closed (`tests/known_issues/dead-holder-bars-upgrades.py`).
To forget it would repeat a payment that its taker had made. It should be set aside, but a farewell cannot yet tell the server so of one message.

So does a job whose `ack` another thread has started, and whose result it never reads (`tests/known_issues/unread-ack-bars-upgrades.py`). The program has not been told that the server let go of it,
so the upgrade fails and leaves the program as it is. Python's `Job.ack()` always reads the result, so the script starts the call on the queue's handle. No fix was tried.
