# The proxy reruns only what it knows to be safe

## The problem

After a crash the proxy runs an open transaction again. Release 0.3.1 did so unless it found a reason against it, and three scripts showed reasons that it could not find:
a rival that had taken a lock and rolled back, a `setval` that came from data, and an older backup that had outgrown its loss. A fourth showed a needless 40001, from a foreign key's check that looks like a rival's lock.
Clients must already retry 40001 and reconnect after 08006, so the burden of proof was reversed.

## Locks

| Option | Outcome |
|---|---|
| Look for rivals' traces on the rows (0.3.1, 177 lines and a second connection) | It misses a rollback and an advisory lock, reads whole tables, and cannot tell a key's check from `FOR UPDATE`. [Counting aborted transactions too](bugs/rerun-retook-an-updates-lock.md) failed |
| Never rerun a transaction that holds a lock | Right, but nearly every writer would get 40001 at each crash. Not built |
| Ask whether the lock can have guarded anything outside | Chosen |

If a process has done nothing else since its transaction began, a rerun with equal results is the same as a later first run. So the kernel counts the process's calls to servers and the network, and the traffic of its other proxied connections.
Each prompt has that count, and the notes keep it from before the transaction's first answer. A count was chosen over a flag because a lost prompt then loses nothing.

The proxy asks again after the rerun has its locks. The count in the rebuild's first prompt is not enough, since the program goes on working while the rerun waits for a rival. `models/postgres_locks.pml` fails without either rule.

The first version counted any write as a lock. A plain `INSERT` excludes nobody unless it meets a unique index or a foreign key, so one query of `pg_locks` now exempts it.
A transaction that began under 0.3.1 has no count. It is rerun only if nobody else has committed.

**Output.** A lock may guard what the program prints, or what another program does on reading that. Release 0.4.0 left output out, to spare `psql` scripts, which print each result. It [now counts](bugs/rerun-retook-a-lock-that-guarded-output.md).

## Dynamic SQL

Any role may call `setval` or signal its own sessions, so no query of rights can show that SQL from data is harmless. It is never rerun, and that query is gone.
The cost is the one for which this was [refused before](bugs/redo-repeated-setval-and-foreign-reads.md): one trigger with `EXECUTE` takes the reruns of its whole database, and each transaction there waits for one more commit of the log.

## Readers and extensions

Positions in the WAL cannot tell a restart from a backup that has since written more. Only a mark that the backup lacks can. A reader now ends at a restart unless it had noted the start in which it last read.
It cannot do so without a table of commits, or beside a synchronous standby, where the note would make it wait.

**What has no fix.** A backup from the same start has that note. If it is restored, outgrows the loss and restarts again between two statements, it looks like the original after two restarts.
Only a write after every read could tell them apart, and that would turn readers into writers.

A function of an extension that is not listed in `extensions.h` now counts as keeping state, unless it is immutable.

## Commits under file locks

A lock with a term could run out during a `COMMIT`. Release 0.3.1 held the commit at a barrier after its deferred triggers, by a second connection, which could not cover a wait for a standby and made logins hang.
Locks now have no term, and `run` refuses one beside `--connect`. So the barrier is gone, and only a kill can part a commit from its lock:

- If a child dies or the program fails, the kernel holds back the release until the proxy says that no commit is open.
- If the process is killed, its node tells the proxy first. That ends the backend and waits until it has gone. Merely waiting for the commit would deadlock with a deferred trigger that waits for the rival.

**If the proxy crashes too.** The notes go with a killed process, so a proxy that had crashed during the commit had no way to log in and find the backend, and answered at once.

| Option | Outcome |
|---|---|
| Store the backend's cancel key | It needs no login, but PostgreSQL does not confirm a cancel. Not built |
| Have the node send the notes with the process's end | A paused or parked process would first need a replay. Not built |
| Wait for an operator after every crash of the proxy | Right, but it stalls locks after faults that need nobody. Not built |
| Store the login and the backend in the proxy's folder | Chosen |

The file is synced once for each backend, before its first commit under a file lock, and other sessions store nothing. It puts a password on the proxy's disk, as the program's image already does on the nodes' disks.
It stays between commits, so after a crash of the proxy a kill can wait for PostgreSQL with no commit under way. To remove it after each commit would cost a sync for each.
A refused login does not end the wait. The proxy's log names the file, and an operator who removes it gives the wait up.

## Second reader

- An `UPDATE` that guarded nothing is rightly rerun despite a rival. The client has seen the same results and has done nothing else, so the run equals a later first run.
  A read that the same transaction made earlier is compared too. The tests that asked for 40001 there were replaced by ones that ask for it with nine kinds of lock, once anything outside was used.
- A lock that guards only standard output could be covered, by counting output. That is a choice against failing every `psql` script, and not an impossibility. The guarantees state it.
- The argument about a backup from the same start stands: the two databases differ in nothing that a reader has left behind.
- The tests of the commit barrier and of a late confirmation went with locks' terms. Nothing that they checked can happen without a term.
- A case from 0.3.1 paused a holder past its `--lock-term`, which `--connect` now refuses. With no term, the rival waited through a pause of 35 s, and the two took different numbers.
