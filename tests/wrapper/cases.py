"""The Python module against real servers. tests/e2e/test_wrappers.py runs this under Perdure."""

import contextlib
import errno
import gc
import os
import signal
import threading
import unittest
import weakref

import perdure
from perdure import Lease, Ledger, Queue


def open_queue(name):
    return Queue.open("queue-0", name)


class Cases(unittest.TestCase):
    @contextlib.contextmanager
    def refused(self, code):
        with self.assertRaises(perdure.CallError) as caught:
            yield
        self.assertEqual(caught.exception.errno, code)

    def test_a_server_that_was_not_granted_is_refused_by_name(self):
        self.assertRaisesRegex(OSError, "ledger-9", perdure.Handle.attach, "ledger-9")

    def test_a_large_message_comes_back_whole(self):
        queue = open_queue("large")
        body = bytes(500_000) + b"end"
        self.assertEqual(perdure.Message(queue.enqueue(body), body), queue.dequeue())
        with self.refused(errno.EAGAIN):
            queue.try_dequeue()

    def test_a_job_returns_unless_it_is_acknowledged(self):
        queue = open_queue("lent")
        queue.enqueue("job")
        with open_queue("lent") as other:
            self.assertEqual(other.take().body, b"job")
        queue.take().ack()
        self.assertEqual(queue.length(), (0, 0))

    def test_a_job_that_is_set_aside_can_be_listed_and_requeued_or_discarded(self):
        queue = open_queue("aside")
        queue.limit_deliveries(2)
        first, second = queue.enqueue("first"), queue.enqueue("second")
        queue.take().release()
        job = queue.take()
        self.assertEqual((job.id, job.deliveries), (first, 2))
        job.release()
        queue.take().set_aside("no such carrier")

        self.assertEqual([one.id for one in queue.list_set_aside(most=1)], [first])
        self.assertEqual(queue.list_set_aside(after=first),
                         [perdure.SetAside(second, b"second", 1, "cases", "no such carrier")])
        queue.discard(first)
        queue.requeue(second)
        with self.refused(errno.ENOENT):
            queue.requeue(second)
        self.assertEqual((queue.take().body, queue.list_set_aside()), (b"second", []))

    def test_a_transfer_with_a_key_happens_once(self):
        ledger = Ledger.open("ledger-0")
        ledger.open_account("firm", 100)
        ledger.open_account("driver")
        first = ledger.transfer_once("a-17", "firm", "driver", 30)
        again = ledger.start_transfer_once("a-17", "firm", "driver", 30).wait()
        self.assertEqual([first, again], [(first.entry, 70, 30, seen) for seen in (False, True)])

    def test_a_take_that_timed_out_or_was_dropped_takes_nothing_later(self):
        queue = open_queue("late")
        with self.refused(errno.ETIMEDOUT):
            queue.take(timeout=0.01)
        queue.start_take()
        queue.enqueue("job")
        self.assertEqual(queue.length(), (1, 0))

    def test_a_take_that_is_dropped_after_its_timeout_ends_at_once(self):
        queue = open_queue("dropped")
        call = queue.start_take()
        dropped = weakref.ref(call)
        gc.disable()
        self.addCleanup(gc.enable)
        with contextlib.suppress(perdure.CallError):
            call.wait(0.01)
        del call
        self.assertIsNone(dropped())
        queue.enqueue("job")
        self.assertEqual(queue.length(), (1, 0))

    def test_a_signal_handler_can_end_a_take(self):
        queue = open_queue("interrupted")
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        with self.assertRaises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.2)
            queue.take()
        queue.enqueue("job")
        self.assertEqual(queue.length(), (1, 0))

    def test_a_dequeue_with_a_timeout_gets_what_is_there_or_comes_in_time(self):
        queue = open_queue("timed")
        with self.refused(errno.ETIMEDOUT):
            queue.dequeue(0.01)
        queue.enqueue("there")
        self.assertEqual(queue.dequeue(0).body, b"there")
        threading.Timer(0.1, open_queue("timed").enqueue, ["in time"]).start()
        self.assertEqual(queue.dequeue(3600).body, b"in time")

    def test_a_queue_that_is_closed_after_such_a_dequeue_keeps_no_descriptor(self):
        before = os.listdir("/proc/self/fd")
        with open_queue("closed") as queue:
            queue.enqueue("job")
            queue.dequeue(3600)
        self.assertLessEqual(len(os.listdir("/proc/self/fd")), len(before))

    def test_other_threads_run_while_one_waits_after_a_timeout(self):
        call = open_queue("slow").start_dequeue()
        with self.refused(errno.ETIMEDOUT):
            call.wait(0.01)
        threading.Timer(0.1, open_queue("slow").enqueue, ["at last"]).start()
        self.assertEqual(call.wait(3600).body, b"at last")

    def test_pipelined_transfers_apply_in_order_until_the_money_runs_out(self):
        ledger = Ledger.open("ledger-0")
        ledger.open_account("payer", 100)
        ledger.open_account("payee")
        with self.refused(errno.EOVERFLOW):
            ledger.transfer("payer", "payee", 2**64 + 1)
        calls = [ledger.start_transfer("payer", "payee", 1) for _ in range(101)]
        with self.refused(errno.EDQUOT):
            calls.pop().wait()
        self.assertEqual([call.wait().to_balance for call in calls], [*range(1, 101)])
        self.assertEqual(ledger.balance("payer"), 0)

    def test_an_append_gives_the_new_end(self):
        self.assertEqual(perdure.journal("notes").append("one\n"), 4)
        perdure.journal("notes").trim(4)
        self.assertEqual(perdure.journal("notes").append(b"two\n"), 8)

    def test_once_another_holds_a_lease_the_old_holder_is_fenced(self):
        queue = open_queue("fenced")
        old, successor = Lease.acquire(queue.handle, "depot", 0.05), None
        while successor is None:
            with contextlib.suppress(perdure.CallError):
                successor = Lease.acquire(queue.handle, "depot", 3600)
        self.assertFalse(old.held())
        with self.refused(errno.ENOLCK):
            queue.under(old).enqueue("late")
        with successor:
            queue.under(successor).enqueue("in time")
        Lease.acquire(queue.handle, "depot", 3600)

    def test_after_a_resume_a_lease_is_not_held_until_it_is_renewed(self):
        queue = open_queue("resumed")
        lease = Lease.acquire(queue.handle, "depot", 3600)
        self.assertTrue(lease.held())

        print("crash me", flush=True)
        queue.dequeue()

        self.assertGreater(perdure.status().resumes, 0)
        self.assertFalse(lease.held())
        lease.renew()
        self.assertTrue(lease.held())


if __name__ == "__main__":
    unittest.main()
