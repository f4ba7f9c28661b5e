# A new program passed its watch while it waited for a server that was down

**How it showed.** A bad new program waited for a page of a mapped file whose server was down. After 65 s `upgrade` gave 0 and dropped the old program. The new one failed once the server was back.
A `take` on a queue that had gone down since its `open` counted for the watch from the start.

**Found by.** A tester of this release, before it was cut.

**Cause.** The watch made up only for calls that should be answered at once. A wait for a page counted as loading, for which it allows a minute.

**Fix.** The watch stands still while the program waits for a page, a message or a lock of a server that is away.

**Test.** `test_a_wait_for_a_job_does_not_count_for_the_watch_while_its_queue_is_down`, and `watch-passes-while-a-page-is-missing`.

**Cost.** A rollout of idle workers waits while their queue's server is down.

**Failed attempts.** None.
