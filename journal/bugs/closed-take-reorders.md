# A take could overtake the message of one that had timed out on a closed handle

**How it showed.** Only in a test of the gate. On a site it depends on the order of a hash table, and did not show in 18 runs.

**Found by.** A tester of the clients, by reading.

**Cause.** An abandoned take [bars its server](timed-out-take-reorders.md) until its message is back. But if its handle has been closed, it is the close that returns
the message, and that barred nothing.

**Fix.** The bar passes to the close, through any other abandoned takes.

**Test.** `OutputGate.ABarPassesFromAbandonedTakesToTheCloseThatReturnsTheirMessages`.

**Cost.** It does not pass through another kind of call that the program has pipelined between the two, since that might wait long.

**Failed attempts.** None. A release on a spare handle was rejected: if the close came first, it could release a message that the process had taken again.

**Second reader.** A consumer closed a handle with abandoned takes, its own or a dead child's, before each job, while the server's disk was full. It drained the queue. The reordering itself was not shown.
