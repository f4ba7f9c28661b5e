# A late copy of a command hit the next process, or ran a job again

**How it showed.** A link stalled under `rm --purge`, `kill` or `run`. The command asked again on a new connection and gave 0. When the first
copy arrived, it purged or killed the next process of that name, or started a removed job again, which paid twice and could abort the node.

**Found by.** The review of release 0.1.0.

**Cause.** Requests went by name, and nothing ordered the copies of one request.

**Fix.** Each request that changes a process carries the ballot and the count of changes that its sender last saw. The owner refuses one
that was sent before the name's latest change (`node/change_order.h`), and a caller that is still there asks again. Each also carries the origin of the process that
it means. An owner remembers at least the last 4,096 IDs that have gone, so a repeat of a `run` whose process has been removed starts nothing.
Those IDs are in memory. So each `run` also carries the log's index when its first doubtful copy left, which its process keeps, and the log keeps the highest
of those of any process that has gone. An owner that may have forgotten the process refuses a `run` at or below that mark, and says that it may have run.

**Test.** `tests/e2e/test_late_commands.py`, all of which failed before, and `ChangeOrder`. Of `SpawnAtAHandOver`, the first fails if every "ask again" counts as doubt, and the second if none does.

**Cost.** One more round trip for each change but `run`. Not measured. Two new fields in the log, which older releases ignore, and a small record at each trim of a shard that has lost a process.
A `run` that never arrived is refused too, if a later one has come and gone in its shard while it was cut off, and the shard has then changed owner.

**Failed attempts.** With only the IDs in memory, a `run` started twice if the shard changed owner before it asked again. At first a signal also voided earlier requests. A command on a slow link then starved behind a stream of signals.

**Second reader.** Found that a drain could refuse a `run` with a large bundle, since every "ask again" counted as doubt. Now one counts only if its copy had made the process. Read the order of changes. For 70 s three names were replaced 142 times on four nodes, while nodes
and the ledger were killed or frozen 15 times. No job paid twice, leaving out 35 whose command was killed after it had
printed the name. No late copy of a request was forced.
Another cut the connection of `run` and of `kill --signal` after a request and before its reply, 16 times, and in some killed the node meanwhile. Each job ran once, and each signal came once.
