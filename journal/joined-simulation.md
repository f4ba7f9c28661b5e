# One simulation of the whole commit path

## The problem

A write passes two quorum commits: its process's, and its volume's. No simulation had both. `call_sim` faked the log, `hosting` faked the servers,
and `site_sim` modelled the programs. So a rewrite of that path could keep each part's contract as its fake understood it, and still break a promise.

## Options

| Question | Options | Choice |
|---|---|---|
| What runs the processes? | Wire shards, store and hosting together in the test, as three simulations do; or run `node::Node` | The real node. It needed one option, `StandIns`, and the test then depends on no wiring that a rewrite would change |
| How do copies lose unsynced writes? | Put SQLite on the simulated disk, as `call_sim` does; or replace `fsync` in the test program | The second. Copies also use plain files, locks and `syncfs`, which SQLite's VFS never sees |
| How is a read of an uncommitted write seen? | Wait for a later read to go backwards; or compare its time with the audit rows | Both. The lost write is soon sent again, which can hide it from a later read. Its row then has a later time than the read, and that caught the planted defect |
| How exact is the budget? | Ceilings with a margin; or equality | Equality, with fixed latencies. A margin lets small losses add up, and leaves a gain unrecorded |

The older simulations stay. Each has faults that this one lacks, such as full disks, rot, large records and pinned servers' old disks.

## What went wrong

- **Seeds did not repeat.** Protobuf serializes a map in an order that it takes from the CPU's cycle counter. A checkpoint with several handles then compressed to
  348, 360 or 363 bytes, and later runs parted ways. Comparing a trace of every message found it. The test now turns on deterministic serialization.
- **A crash copied too much.** Each copy keeps a reserve file of 4 MiB, and each store one of 32. Skipping holes, rewriting only changed files and using small disks cut three seeds' CPU time from 7.0 to 4.3 s.
- **One planted defect did no harm.** A replica that believes its old or empty disk without a proof passed 16 seeds. With three of four copies and one disk lost at a time,
  the next quorum still has a true copy. That rule is left to `tests/store`.

## Planted defects

Each was planted alone. The table has the first two seeds that failed, of the 16 that CI runs, and the first violation. Any change to the code deals the seeds anew.

| Defect | Seeds | Violation |
|---|---|---|
| A follower acknowledges before its sync | 1, 2 | P1: an acknowledged journal write is lost |
| The log is never synced | 1, 2 | P9: a process makes no progress |
| One member's sync commits | 1, 2 | P1 |
| Two members' syncs commit | 2, 5 | P8: a read lacks a known write |
| The gate opens before the commit | 1, 2 | P4: a replay diverges |
| A journal write is acknowledged before its commit | 1, 2 | P1 |
| A command is answered without a quorum | 1, 3 | P1 |
| A server replies before its volume's commit | 1, 2 | P6: a repeat gets another result |
| A node tells its server of a commit at the append | 1, 2 | P6 |
| A read sees an uncommitted write | 1, 3 | P5: it saw a transfer that was then lost |
| A deposed server reads without a lease | 1, 7 | P8 |
| A standby applies an uncommitted record | 13, 14 | P9 |
| A copy is flushed without a sync | 1, 2 | P9 |
| A server forgets its completion records | 1, 2 | P6 |

The deposed server and the standby fail only those two seeds each, so a change to leases or to standbys should run a few hundred.
Without a defect, the first 240 seeds passed, with 456,000 calls and 3,700 starts of servers.
