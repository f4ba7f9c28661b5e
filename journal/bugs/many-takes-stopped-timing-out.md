# `take(timeout)` stopped timing out in a long outage

**How it showed.** After about 1,000 timed-out takes in one outage, the next waited until the server was back.

**Found by.** Review. It was [a known issue](take-outlasts-its-timeout.md) of release 0.4.0.

**Cause.** A take that is given up stays in its node, which must undo it when the server returns. Their number is limited.

**Fix.** Once a take's cancel has had no answer for a second, the libraries' next `take(timeout)` on that queue first asks the server a read, and starts no take until that is answered. A read that is given up leaves nothing behind.
So an outage costs one place for each open queue.

**Test.** `test_more_takes_time_out_in_an_outage_than_a_node_would_keep`, and `many-given-up-takes-stop-timing-out`.

**Cost.** One read after each outage, and two readings of the clock at each timeout.

**Failed attempts.** None.

**What stays.** A program that starts and cancels takes by itself, or was built with an earlier library, still meets the limit.
