# A replica that was catching up had lost every process

**How it showed.** On three racks, a node was back from a short outage when the other two were lost. `shard accept-loss` promised that only
the latest steps were gone. All 12 processes and their journals were, though that disk had had them all.

**Found by.** An outside tester of the store.

**Cause.** A replica followed its source's trim at once. The start of a trimmed log is no earlier state of the shard, since the checkpoints
that allowed the trim come later in it.

**Fix.** A trim now carries the index of the entry that allowed it. A replica follows it only once it has that entry and all blobs up to it.
If its own log ends before the trim, the new entries wait in memory meanwhile. A replica with nothing to keep, or with a nearly full disk,
follows at once and reports itself as partial. `accept-loss` prefers a whole log, and says so if there is none.

**Test.** `CatchingUp.*`.

**Cost.** A node that catches up holds old and new blobs at once, and stays unproven until it has the new ones. The log has one more field,
which older releases ignore, and the peers' service is `store.log/5`.

**Failed attempts.** None.
