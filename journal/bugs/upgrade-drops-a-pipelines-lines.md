# An upgrade lost the lines in a pipe

**How it showed.** Each upgrade of `worker | cat >> journal` lost the last receipt.

**Found by.** An outside tester of the client libraries.

**Cause.** The point's flush only reached the pipe, and the whole image was held at once.

**Fix.** The thread waits at its point while other processes run, until its pipes are empty and their readers wait for more (`src/kernel/pipe_backlog.cc`). A child that is only busy gets 3 s.
If bytes stay unread for 20 s, the upgrade fails and says so.

**Test.** `test_a_child_passes_on_what_was_piped_to_it_before_the_point`. `test_a_thread_that_waits_for_a_pipe_goes_on` is for the other side.

**Cost.** A log entry for each point that is passed while a child is busy, and up to 3 s for such an upgrade. What a child holds in its own buffers is still lost.

**Failed attempts.** None. To close the pipe and let the children end would flush those buffers, but the old program could then not carry on after a failure.

**Second reader.** Eight upgrades of piped pools lost no line. But a second thread that kept the pipe full froze the one at the point. The process's other threads now block in their next write to a pipe
(`test_a_thread_that_keeps_a_pipe_full_does_not_hold_up_an_upgrade`, which failed before).
