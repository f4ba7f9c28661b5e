# An upgrade lost a message whose dequeuing thread had ended

**How it showed.** A thread dequeued, started another to pay, and ended. A third thread's point counted, and the message was neither paid nor in its queue.

**Found by.** An outside tester of the client libraries.

**Cause.** [The note of a dequeue](upgrade-drops-other-threads-message.md) ended with its thread.

**Fix.** It passes to heirs (`src/kernel/heirs.h`). A thread or child that was started after the dequeue bars every point until it ends, reaches a point, or waits with no timeout for another thread.
The process's other threads, and those that they start, are suspects until their own next points. A point waits up to 20 s for them to come to rest. Then the upgrade fails, says why, and the old program carries on.

**Test.** `test_a_message_is_finished_though_the_thread_that_dequeued_it_has_ended`, and `test_an_upgrade_fails_rather_than_cut_off_slow_work_on_an_ended_threads_message`. All five cases failed before.
`test_a_heartbeat_is_no_obstacle_if_each_thread_that_dequeues_ends_with_a_point` is for the other side.

**Cost.** No system call tells a heartbeat from a thread that polls for messages. So a program that has one, and a thread that dequeues and ends with no point, cannot be upgraded. It must be replaced once, by a program that has that point.
The helper threads of `multiprocessing.Pool` count as busy too, since they wait on pipes. A living thread that dequeues and has no point bars an upgrade in the same way.

**Failed attempts.** The first fix spared such programs: suspicion ended after a minute, and the upgrade went ahead after its 20 s. A thread that worked for 30 s then lost its message, with status 0. Any limit has that fault.
It also missed a suspect that handed the message on to a new thread.
A tester of the last fixes found that such a new thread was cleared when its starter reached a point. It now inherits the suspicion (`test_a_worker_stays_an_heir_once_its_starter_has_reached_a_point`).
