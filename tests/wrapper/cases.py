"""The Python module against real servers. tests/e2e/test_wrappers.py runs this under Perdure."""

import concurrent.futures
import contextlib
import copy
import dataclasses
import errno
import gc
import os
import pickle
import signal
import threading
import unittest
import weakref
from unittest import mock

import perdure
from perdure import Lease, Ledger, Queue


def open_queue(name):
    return Queue.open("queue-0", name)


def acknowledge(job):
    job.ack()


def pickled(value):
    return pickle.loads(pickle.dumps(value))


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

    def test_a_job_under_a_key_is_added_once_and_its_result_can_be_awaited(self):
        queue = open_queue("keyed")
        first = queue.enqueue_once("order", "job")
        self.assertEqual(first, (first.id, 1, False))
        self.assertEqual(queue.start_enqueue_once("order", "job").wait(), (first.id, 1, True))
        with self.refused(errno.EEXIST):
            queue.enqueue_once("order", "other")
        batch = queue.enqueue_batch_once("batch", ["é", b"b"])
        with self.refused(errno.ETIMEDOUT):
            queue.await_job("order", timeout=0.05)

        worker = threading.Thread(target=lambda: open_queue("keyed").take().ack("plan"))
        worker.start()

        self.assertEqual(queue.await_job("order"), (first.id, "done", b"plan"))
        worker.join()
        self.assertEqual(queue.job("batch", 1), (batch.id + 1, "waiting", b""))
        self.assertEqual(queue.dequeue().body, "é".encode())
        with self.refused(errno.ENOENT):
            queue.job("unknown")

    def test_a_closed_queues_job_is_set_aside_at_the_next_take(self):
        queue = open_queue("lent")
        queue.enqueue("job")
        with open_queue("lent") as other:
            self.assertEqual(other.take().body, b"job")
        queue.enqueue("next")
        job = queue.take()
        self.assertEqual(job.body, b"next")
        job.ack()
        self.assertEqual([one.body for one in queue.list_set_aside()], [b"job"])
        self.assertEqual(queue.length(), (0, 0))

    def test_a_copy_that_is_dropped_closes_nothing(self):
        queue = open_queue("copied")
        for make in copy.copy, copy.deepcopy, dataclasses.asdict, pickled:
            queue.enqueue("job")
            job = queue.take()
            make(job), make(queue)
            gc.collect()
            job.ack()

    def test_a_job_can_be_acknowledged_in_a_pool_or_after_it(self):
        queue = open_queue("pooled")
        for _ in range(3):
            queue.enqueue("job")
        with concurrent.futures.ProcessPoolExecutor(1) as pool:
            for _ in range(2):
                pool.submit(acknowledge, queue.take()).result()
            # The pool's child is older than this queue, so it has no such descriptor.
            later = open_queue("pooled")
            job = later.take()
            with self.refused(errno.EBADF):
                pool.submit(acknowledge, job).result()
            pool.submit(copy.copy, job).result().ack()
        self.assertEqual(queue.length(), (0, 0))

    def test_a_pickled_queue_that_outlives_its_descriptor_leaves_that_number_alone(self):
        saved = pickle.dumps(open_queue("outlived"))
        heirs = [open_queue("heir") for _ in range(3)]
        with self.refused(errno.EBADF), pickle.loads(saved) as queue:
            queue.enqueue("astray")
        self.assertEqual([heir.length() for heir in heirs], [(0, 0)] * 3)

    def test_a_copy_of_a_call_is_that_call(self):
        queue = open_queue("copied call")
        coming = queue.start_take()
        copy.copy(coming), copy.deepcopy(coming)
        self.assertRaises(TypeError, pickle.dumps, coming)
        open_queue("copied call").enqueue("job")
        coming.wait().ack()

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

    def test_no_copy_of_a_released_lease_is_held(self):
        with Lease.acquire(open_queue("copied lease").handle, "depot", 3600) as lease:
            copies = [make(lease) for make in (copy.copy, copy.deepcopy, pickled)]
        self.assertEqual([one.held() for one in copies], [False] * 3)

    def test_a_child_that_leaves_the_block_does_not_release_the_lease(self):
        queue = open_queue("forked")
        with Lease.acquire(queue.handle, "depot", 3600) as lease:
            if child := os.fork():
                os.waitpid(child, 0)
                lease.renew()
        if not child:
            os._exit(0)
        Lease.acquire(queue.handle, "depot", 3600)

    def test_a_childs_copy_is_not_held_until_the_child_renews_it(self):
        with Lease.acquire(open_queue("inherited").handle, "depot", 3600) as lease:
            if (child := os.fork()) == 0:
                was_held = lease.held()
                lease.renew()
                os._exit(0 if lease.held() and not was_held else 1)
            self.assertEqual(os.waitpid(child, 0)[1], 0)
            self.assertTrue(lease.held())

    def test_a_childs_release_ends_the_lease_in_its_parent(self):
        handle = open_queue("released below").handle
        lease, other = (Lease.acquire(handle, name, 3600) for name in ("depot", "yard"))
        if (child := os.fork()) == 0:
            lease.release()
            Lease.acquire(handle, "child's own", 3600).release()
            os._exit(0)
        os.waitpid(child, 0)
        rival = Lease.acquire(handle, "depot", 3600)
        self.assertEqual([one.held() for one in (lease, rival, other)], [False, True, True])
        with self.refused(errno.ENOLCK):
            lease.renew()

    def test_a_parents_release_ends_the_lease_in_a_child_that_has_renewed_it(self):
        lease = Lease.acquire(open_queue("released above").handle, "depot", 3600)
        if (child := os.fork()) == 0:
            lease.renew()
            signal.raise_signal(signal.SIGSTOP)
            os._exit(lease.held())
        os.waitpid(child, os.WUNTRACED)
        lease.release()
        os.kill(child, signal.SIGCONT)
        self.assertEqual(os.waitpid(child, 0)[1], 0)

    def test_a_pickled_lease_and_its_original_end_together(self):
        lease = Lease.acquire(open_queue("released by a copy").handle, "depot", 3600)
        pickled(lease).release()
        self.assertFalse(lease.held())

    def test_a_copy_that_would_not_hear_of_a_release_neither_holds_nor_releases(self):
        handle = open_queue("sent up").handle
        reader, writer = os.pipe()
        if (child := os.fork()) == 0:
            os.write(writer, pickle.dumps(Lease.acquire(handle, "depot", 3600)))
            os._exit(0)
        os.waitpid(child, 0)
        lease = pickle.loads(os.read(reader, 4096))
        lease.renew()
        self.assertFalse(lease.held())
        with self.refused(errno.EPERM):
            lease.release()

    def test_a_renewal_in_flight_does_not_undo_a_release(self):
        lease = Lease.acquire(open_queue("overtaken").handle, "depot", 3600)
        call = perdure.Handle.call

        def release_once_answered(handle, *request):
            reply = call(handle, *request)
            patch.stop()
            lease.release()
            return reply

        patch = mock.patch.object(perdure.Handle, "call", release_once_answered)
        patch.start()
        lease.renew()
        self.assertFalse(lease.held())

    def test_a_child_is_not_told_that_its_parents_call_was_refused(self):
        with open_queue("parental").start_enqueue("tour") as call:
            if (child := os.fork()) == 0:
                try:
                    call.wait()
                except perdure.CallError as error:
                    os._exit(0 if error.errno == errno.ECHILD and error.effect_unknown else 1)
                os._exit(2)
            self.assertEqual(os.waitpid(child, 0)[1], 0)
            call.wait()

    def test_a_lease_outlasts_the_one_under_which_it_was_acquired(self):
        queue = open_queue("nested")
        with Lease.acquire(queue.handle, "depot", 3600) as outer:
            inner = Lease.acquire(queue.under(outer).handle, "dock", 3600)
        inner.renew()
        inner.release()
        Lease.acquire(queue.handle, "dock", 3600)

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
