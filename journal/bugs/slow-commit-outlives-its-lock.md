# A proxied COMMIT landed after its file lock had gone

**How it showed.** A `COMMIT` under a file lock waited in a deferred foreign key. Its program was killed or paused, and a rival took the lock and the same number. Then the first commit landed.

**Found by.** An outside tester of the core.

**Cause.** The locks were confirmed once, before a `COMMIT` that can wait without limit. A killed program also released its locks while its connections still ran, and could then confirm a commit with none.

**Fix.** If a confirmation rests on file locks, the proxy runs deferred checks with `SET CONSTRAINTS`, and confirms again. The kernel refuses to confirm a request whose lock has since been lost, or has ended with a failed program.
Such a program's locks wait up to 10 s for a commit that was confirmed already.

**Test.** `tests/e2e/test_commits_under_locks.py`.

**Cost.** One more round trip and confirmation, only under a file lock and with a deferrable constraint. A deferred trigger then reads `statement_timeout` as 0.

**Failed attempts.** None was built. A cancel at the lock's deadline does nothing if the proxy dies too. A holdable cursor that checks the time inside the commit would fail a live holder's slow commit.
`SET CONSTRAINTS` would run the events that a deferred trigger queues too early, so such transactions still commit in one step. `nested-deferred-commit-outlasts-its-lock` shows that. A wait for PostgreSQL's disk or standby is not bounded either.
