# A stopped worker's INSERT was committed, and its job returned

**How it showed.** SIGTERM ended a worker while its INSERT ran through the proxy. The job returned as unchanged, the INSERT was then committed, and the next worker stored the row again.

**Found by.** An outside tester of the client libraries.

**Cause.** What a program sends to the proxy becomes a change only just before its commit. An exit closed the queue first, and then let the statement finish.

**Fix.** While a statement is unfinished, an exit [keeps the messages taken](job-paid-after-its-queue-closed.md). They are judged once it has committed or ended.

**Test.** `test_a_statement_that_is_committed_after_its_senders_end_counts`.

**Cost.** Such a job returns up to 10 s later.

**Failed attempts.** None. To count each byte for the proxy as a change was rejected, since a `SELECT` or a driver's goodbye would have set jobs aside.
