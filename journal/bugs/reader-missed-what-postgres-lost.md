# A session missed what PostgreSQL had lost

**How it showed.** The proxy hid a crash or a failover of PostgreSQL, though:

1. The session had read a lost commit, whose ID was below that of another which it had seen.
2. It had read an emptied unlogged table, in transactions that it rolled back.
3. It had drawn numbers from a sequence, which then gave them again.

**Found by.** An outside tester of the proxy.

**Cause.** It noted the WAL's position only when the highest committed ID rose, and never at the end of a page. It learnt of tables from locks, which a rollback drops. Most draws take no transaction ID, so they counted as reads.

**Fix.** The position is noted whenever the snapshot has changed. The end of a page is noted apart: it must be reached after a failover, and within 1 MiB after a plain crash, which drops a partly flushed record.
After a rollback, or a rerun that differs, unlogged tables are found by the names in the SQL, through views and partitions.
A commit that holds a sequence's lock is recorded, and a rolled-back `SELECT nextval` is followed by a commit of the proxy's own.
An open transaction that cannot be rerun ends with 08006 if commits from before its start are lost.

**Test.** In `ProxyRedo`: `AReaderNotices…`, `AnUnloggedTable…` and `ANumberFromASequence…`.

**Cost.** A lone `nextval` costs as much as a write. A rollback takes three more round trips.
Still unseen: an unlogged table that a rolled-back read reached only through a function in a view, or that was first used in an open transaction which may not be rerun.

**Failed attempts.** None.

**Later.** A reader that could note no start missed a backup that had outgrown its loss. It now [ends at any restart](../safe-reruns.md#readers-and-extensions). The script is `reader-misses-an-outgrown-backup`.
