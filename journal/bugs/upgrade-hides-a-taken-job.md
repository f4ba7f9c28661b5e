# An upgrade hid the job that the old program held

**How it showed.** A worker was upgraded in the middle of a job. The new program found the queue empty and exited with 0, or did the jobs out of order.

**Found by.** The review of release 0.1.0.

**Cause.** A take was no change, so the old process stayed dormant, and kept its message.

**Fix.** A checkpoint counts the messages that its process holds. If the old program may hold any, the new one's first take or count of a queue is a change, and waits until they are back.

That count missed a message that a queue handed to a waiting `take` just as the life ended, and a stall of the queue's server made that moment long.
So the node now withdraws such takes, then asks their servers whether the process holds anything (`HoldingCheck`), and only then records the upgrade point.

**Test.** `test_a_taken_job_is_back_in_its_place`, `test_a_taken_job_is_back_before` and `test_a_job_that_meets_the_waiting_take`. The two `test_a_take_is_no_change_if` are for the other side.

**Cost.** After such a take the old program cannot carry on. An idle worker's upgrade waits up to 5 s for the answer, and shows as `resuming` meanwhile.
If the server is silent for that long, still runs 0.1.0 or has over 4,096 takers, the worker is assumed to hold a message.

**Failed attempts.** None was built. To count every waiting take as holding a message would keep any idle worker's failed upgrade from being undone.
A cancel would show to the old program if it carried on. A question asked before the withdrawal could be overtaken by a message.

**Second reader.** The order of jobs held through crashes before and in the watch, and when the new program took a job and failed.
A worker that asked for its queue's length before its first take saw no job and exited, since at first only a take counted.
Another ran that case again on the mended build, and the worker did its job.
The question about waiting takes has had no second reader. Not tried: a broken connection that the server has yet to notice, on which the old take still waits.

**Later reader.** Jobs kept their order through a kill, pause, cancel, drain, freeze or crash during the wait, and through 155 upgrades amid 54 faults (SQLite and Redis), but a signal sent during the wait reached the new program before it had a handler, and ended the worker.
A signal now ends the wait and begins the old program's life again, which counts as a resume. It takes the signal, and stops at its next point.
`test_the_old_program_takes_a_signal_that_comes_while_its_queue_is_asked` passes in seconds, and had not ended after 100 s without that.

**Second reader.** With the queue's server stalled, the old program took one signal or five, also with `--parallel`, with 100 MB of memory, and beside a cancel or a checkpoint. The upgrade then went on, unless it was cancelled.
In about 100 upgrades amid signals, stalls and crashes, no job was lost or paid twice. A drain was not tried.

**A silent queue.** After 5 s the worker was assumed to hold a message, so a new program that took a job and failed could not be undone. The node now goes on asking while the old program is dormant, and a late denial makes a take no change again.
It comes before that take, since the new program must first open the queue on the same server. `test_a_take_is_no_change_once_a_silent_queue_denies` failed before. If the node crashes meanwhile, the assumption stands.
