# `kill_after` counted two kinds of outage

**How it showed.** With `kill_after = 6`, a worker in a job of 2 s was killed, and its job set aside half paid. It was waiting for a mapped page of a dead storage server, or for a proxy whose PostgreSQL was down.

**Found by.** A tester of the operator's tools.

**Cause.** Only calls to a server that did not answer were excused. A page is no call, and a proxy without its database still answers.
By reading, the time for which a shard was quiesced was counted too, once it carried on.

**Fix.** A wait for a page is excused. A server's answer to a ping names the processes that wait for something behind it (`Service::kept_waiting`), and a node pings while it counts a member's time.
A quiesced shard forgets its counts, as it does at a move.

**Test.** `test_kill_after_does_not_count_a_wait_for_a_mapped_page` and `test_kill_after_counts_a_slow_statement_but_not_an_outage_of_the_database`. The quiesced shard has none.

**Cost.** A new field in `calls/4`. A node pings a server four times a second while `kill_after` runs for a member that waits for it.

**Failed attempts.** None was built. To excuse every open statement would have needed no new field, but a statement that hangs would then never be killed.
