# An upgrade dropped a statement that was on its way through the proxy

**How it showed.** A worker sent each INSERT in pipeline mode, acked, and read the result after its next take. An upgrade lost one row.

**Found by.** An outside tester of the client libraries.

**Cause.** An exit waits for the proxy's conversations. An upgrade waited only for writes, and a conversation's turn is a read.

**Fix.** A point counts only while no conversation has a call. Only the kernel can move a conversation on, so the thread now waits at its point inside the kernel, and that decision is logged.

**Test.** `test_a_statement_that_was_sent_before_the_point_is_committed`.

**Cost.** A log entry for each point that is passed with a statement in flight.

**Failed attempts.** None.

**Second reader.** With four threads that kept reading through the proxy, the thread at the point waited for good. While it waits, its process's other threads now block in their next send (`hold_for_upgrade`).
Sends are let through for 0.4 s in every 3, since a statement in flight may need a lock that a held `COMMIT` would free. The tester's case passes. Only the same hold for pipes has a test here.

**Children.** Their sends are now held too, once they have kept the proxy busy for 3 s with nothing left to read in their pipes. `test_children_that_keep_the_proxy_busy_hold_up_no_upgrade` shows it.
The first attempt held a child only while another had a statement in flight, so the last one went on alone for ever. What a child has yet to send from its own buffers is lost, as with any busy child.
