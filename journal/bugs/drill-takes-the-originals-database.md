# A drill's rebind stopped the original's queue

**How it showed.** A site was restored beside its running original. The rebind that `restore` asks for gave 0, and took the original's data in Redis,
whose callers then hung.

**Found by.** An outside tester of the operator's commands.

**Cause.** A restore keeps the databases' URLs, and a rebind took over any data.

**Fix.** A rebind from a folder that lacks the database's token refuses while another server's connection is open, and so does the start of a server
that its site has never run. PostgreSQL lists it in `pg_stat_activity`, and Redis in `CLIENT LIST`.

**Test.** `test_a_drill_leaves_the_running_originals_database_alone`.

**Cost.** After the original's machine has died, the rebind may be refused for 30 s. An original that is stopped, behind a pooler, or in a Redis that
denies `CLIENT` is not seen.

**Failed attempts.** None.
