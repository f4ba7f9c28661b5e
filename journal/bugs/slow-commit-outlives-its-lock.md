# A proxied COMMIT landed after its file lock had gone

**How it showed.** A `COMMIT` under a file lock waited in a deferred foreign key. Its program was killed or paused, and a rival took the lock and the same number. Then the first commit landed.

**Found by.** An outside tester of the core.

**Cause.** The locks were confirmed once, before a `COMMIT` that can wait without limit. A killed program also released its locks while its connections still ran, and could then confirm a commit with none.

**Fix.** If a confirmation rests on file locks, the proxy runs deferred checks with `SET CONSTRAINTS`, and confirms again. The kernel refuses to confirm a request whose lock has since been lost, or has ended with a failed program.
Such a program's locks wait up to 10 s for a commit that was confirmed already.

**Test.** `tests/e2e/test_commits_under_locks.py`.

**Cost.** One more round trip and confirmation, only under a file lock and with a deferrable constraint.

**Failed attempts.** None was built. A cancel at the lock's deadline does nothing if the proxy dies too. A holdable cursor that checks the time inside the commit would fail a live holder's slow commit.
`SET CONSTRAINTS` would run the events that a deferred trigger queues too early, so it cannot serve those.

## Deferred triggers

**How it showed.** A trigger that wrote a table with a deferred constraint still landed after its lock. Other deferred triggers read `statement_timeout` as 0, since `SET CONSTRAINTS` must not time out where a `COMMIT` would not. A second reader found that regression.

**Fix.** Triggers run in the real `COMMIT`. PostgreSQL then runs the query of each holdable cursor, and the proxy's own waits there for a second connection's advisory lock (`commit_barrier.h`).
The proxy sees the wait, confirms again, and lets it pass. If the proxy dies, the query finds no consent and fails the commit.

**Test.** `ProxyBarrier.*`, and the `trigger` cases of `test_commits_under_locks.py`.

**Cost.** A new connection for each commit that has both a file lock and a deferrable trigger. Commits with only deferred keys, such as Django's, take none.

**Second reader.** Found that the connection could take a role's last slot from a client. A login that finds PostgreSQL full now waits while the proxy has one: `ALoginWaitsForTheSlotThatItHasTaken`. A direct client can still be refused.

**Still open.** If PostgreSQL refuses that connection, the first fix applies with both its faults. An error instead would stop a role with `CONNECTION LIMIT 1` for good.
A wait for the disk or a standby comes after the commit record is in the WAL, when PostgreSQL can no longer abort: a cancel only makes the rows visible sooner.
Keeping the lock until then would let a dead proxy hold it without limit, against the lock's term. `commit-at-a-standby-outlasts-its-lock` shows this.
