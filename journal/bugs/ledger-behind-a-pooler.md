# A ledger behind a pooler in transaction mode stuck, and leaked its settings

**Cause.** The connection kept three things in its session: settings, prepared statements, and a name by which the next start ended it.
Such a pooler gives each transaction any session. Other applications got our search path, and a start could end their transactions.

**Fix.** A connection is taken for pooled if `pg_backend_pid()` differs from the ID that it was greeted with. It then sends `BEGIN`, local
settings, unnamed statements and `COMMIT`, still in one round trip. A start ends only a transaction that has held the fence's lock for 5 s.

**Cost.** Behind any pooler, PostgreSQL parses and plans each statement anew. That was not measured. A direct connection has one more query at its start.

**Rejected.** To refuse the pooler. Nothing tells its mode for sure: an idle pool gives the same session each time. So session mode would have gone too.

**Test.** `tests/e2e/test_pooler.py`. Before the fix it found our settings and statements in the pool's session.

**A second fix.** PostgreSQL searches a session's temporary tables first, unless the path names `pg_temp`. A second reader left one called `entries` in the pool's session, and a confirmed
transfer's row went there. The path now ends with `pg_temp`. `test_another_clients_temporary_table_does_not_take_the_ledgers_rows` failed before. A session left read-only did no harm.
