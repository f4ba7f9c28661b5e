# A large ledger of 0.1.0 in PostgreSQL never started

**How it showed.** The move to format 2 builds an index, which reads every entry. With PostgreSQL slowed so that this took over 10 s, the ledger gave up, ended its own session and began again, for ever.

**Found by.** A tester of upgrades.

**Cause.** The limit on silence, which is meant for commits, applied to migrations too.

**Fix.** A migration has no such limit, and is announced in the log. The server's own end of the connection now sends keepalives, so a dead machine is still noticed.

**Test.** `Postgres.AMigrationMayBeSilentForLongerThanACommit`, which failed without the fix.

**Cost.** During a migration the server answers neither `status` nor `SIGTERM`, and waits for as long as PostgreSQL is frozen or a lock is held.

**Failed attempts.** None.

**Second reader.** Held up a migration with a reader's lock, stopped and started the ledger meanwhile, and then crashed PostgreSQL. The ledger came up by itself with its entries.
While it waited, `status` said only that it did not answer, and `down` took 10 s.

**A stop.** The wait now looks five times a second whether `SIGTERM` is pending, and then gives the migration up (`Postgres.AMigrationGivesWayToAStop`). `status` still gets no answer.
