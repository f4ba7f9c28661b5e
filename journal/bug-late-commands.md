# A late copy of a command hit the next process, or ran a job again

**How it showed.** A link stalled under `rm --purge`, `kill` or `run`. The command asked again on a new connection and gave 0. When the first
copy arrived, it purged or killed the next process of that name, or started a removed job again, which paid twice and could abort the node.

**Found by.** The review of release 0.1.0.

**Cause.** Requests went by name, and nothing ordered the copies of one request.

**Fix.** Each request that changes a process carries the ballot and the count of changes that its sender last saw. The owner refuses one
that was sent before the name's latest change (`node/change_order.h`), and a caller that is still there asks again. Each also carries the origin of the process that
it means. An owner remembers at least the last 4,096 IDs that have gone, so a repeat of a `run` whose process has been removed starts nothing.

**Test.** `tests/e2e/test_late_commands.py`, all of which failed before, and `ChangeOrder`.

**Cost.** One more round trip for each change but `run`. Not measured. No stored format changes.
The IDs are kept in memory. So a `run` still starts twice if its reply is lost, and before it asks again the job exits, another command removes it, and the shard then changes owner.

**Failed attempt.** At first a signal also voided earlier requests. A command on a slow link then starved behind a stream of signals.

**Second reader.** Read the order of changes. For 70 s three names were replaced 142 times on four nodes, while nodes
and the ledger were killed or frozen 15 times. No job paid twice, leaving out 35 whose command was killed after it had
printed the name. No late copy of a request was forced.
