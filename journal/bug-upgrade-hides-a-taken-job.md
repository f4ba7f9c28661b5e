# An upgrade hid the job that the old program held

**How it showed.** A worker was upgraded in the middle of a job. The new program found the queue empty and exited with 0, or did the jobs out of order.

**Found by.** The review of release 0.1.0.

**Cause.** A take was no change, so the old process stayed dormant, and kept its message.

**Fix.** A checkpoint counts the messages that its process holds. If the old program may hold any, the new one's first take or count of a queue is a change, and waits until they are back.

**Test.** `test_a_taken_job_is_back_in_its_place`, `test_a_taken_job_is_back_before`, and `test_a_take_is_no_change_if` for the other side.

**Cost.** After such a take the old program cannot carry on. A process from release 0.1.0 is assumed to hold messages. A message that a queue hands to a waiting `take`
at the very moment of the upgrade is not counted, and returns at the new program's first change or at the end of its watch.

**Still open.** That moment lasts for as long as the queue's server stalls, and the jobs are then done out of order (`tests/known_issues/upgrade-reorders-a-waiting-take.sh`). To count every waiting take as holding a message
would keep any idle worker's failed upgrade from being undone. A cancel would show to the old program if it carried on. So the new program's first take would have to ask the queue whether the old one
holds a message, and no call of a node can ask that. This was not built.

**Second reader.** The order of jobs held through crashes before and in the watch, and when the new program took a job and failed.
A worker that asked for its queue's length before its first take saw no job and exited, since at first only a take counted.
Another ran that case again on the mended build, and the worker did its job.
