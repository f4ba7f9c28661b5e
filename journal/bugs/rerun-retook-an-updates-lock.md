# A rerun took an UPDATE's row lock again in silence

**How it showed.** A client used `UPDATE` as a mutex. While the proxy was down, a rival had the same row. The client then committed with no error.

**Found by.** An outside tester of the proxy. It was a known issue.

**Cause.** Only explicit locks made a rerun look for rivals, since any commit at all counts as one.

**Fix.** If anybody has committed, the proxy looks at the rows themselves (`row_locks.h`). A second connection still sees the versions that the rerun has replaced, and their `xmin` names who wrote them.
A rival that only locked a row shows in `xmax`, which the rerun overwrites, so that is read before it. A transaction whose `COMMIT` had reached a live backend is exempt.

**Test.** In `ProxyRedo`: `NorIsTheLockOfAnUpdateOrADelete`, `AnUpdateNoticesARival…` and, against false errors, `AnUpdateIsRedoneThoughOthersHaveHadOtherRows`.

**Cost.** In a busy database, a rerun reads each table that it changed twice. It gives 40001 if one reading takes over 10 s, or the role may not see every row. Clients that share a row can now get 40001 after a crash.

**Still unseen.** A rival that rolled back. One that wrote in a savepoint older than the client's transaction. One that only locked the row, if it did so together with another, after the rerun began, or in a table that only a trigger or view names.

**Failed attempts.** None was built. Counting any commit would fail clients that have no rival.

**Second reader.** Found two needless 40001s. A foreign key's check leaves the same `xmax` as `FOR UPDATE`, and SQL shows no difference. And a transaction that has altered its table locks the second connection out.

## Those needless errors

**Fix.** A locker that is still open once the rerun has the row cannot have excluded it. One that has committed is excused if its first write (`cmin` 0) made a row that refers to the locked one.
`FOR UPDATE` uses up a command ID, so the usual mutex, which locks the parent and then adds a child, is still caught.
A table in which the first look found no trace is not read again, unless somebody has committed since. That lets an altered table pass.

**Test.** `AForeignKeysCheckIsNoRivalForAnUpdate` and `AnAlteredTableIsRedoneUnlessARivalHasHadItsRows` in `ProxyRedo`.

**Cost.** A row keeps only its last locker. So a rival that only locked the row is now missed if such a key's check came after it, or came first in the same transaction. Release 0.3.0 missed every such rival.

**Still needless.** A key's check for a later write, which `foreign-key-fails-a-rerun` shows. It leaves the same `xmax` and `cmin` as `FOR UPDATE` followed by the insert. Only `pageinspect`, which needs a superuser, shows the lock's mode. Excusing it would hide the usual mutex.

## A rival that rolled back

**Attempt.** Transactions that had aborted were counted as rivals too. `rerun-misses-a-rival-that-rolled-back` passed, and `AnUpdateIsRedoneThoughOthersHaveHadOtherRows` failed: the session's own first run leaves the same trace.

**Why it stays.** Noting the first run's ID would cost a round trip, and miss its savepoints and broken reruns. A client that was only waiting for the row gets it for an instant when the proxy dies, and leaves that trace as well. An advisory lock leaves none.

## The end of that search

**Fix.** The proxy no longer looks at rows. A rerun that holds a lock fails if its process has used anything else meanwhile, and otherwise needs no proof: see [safe reruns](../safe-reruns.md).

**Test.** `ProxyRedo.NoLockIsTakenAgainIfItMayHaveGuardedSomethingOutside`, and the scripts `rerun-misses-a-rival-that-rolled-back` and `foreign-key-fails-a-rerun`.
