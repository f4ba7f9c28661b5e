# An upgrade lost a message whose dequeuing thread had ended

**How it showed.** A thread dequeued, started another to pay, and ended. A third thread's point counted, and the message was neither paid nor in its queue.

**Found by.** An outside tester of the client libraries.

**Cause.** [The note of a dequeue](upgrade-drops-other-threads-message.md) ended with its thread.

**Fix.** It passes to heirs (`src/kernel/heirs.h`). A thread or child that was started after the dequeue bars every point until it ends, reaches a point, or waits with no timeout for another thread.
The process's other threads are under suspicion for a minute, in which a point waits up to 20 s for them to come to rest.

**Test.** `test_a_message_is_finished_though_the_thread_that_dequeued_it_has_ended`. Both cases failed before.

**Cost.** A heartbeat thread delays such a program's upgrade by 20 s, and bars it if the dequeuing thread started it. An older thread that needs longer than the wait still loses the message.

**Failed attempts.** None was built. To bar the point for every surviving thread would never upgrade a program with a thread for each message and a heartbeat.
