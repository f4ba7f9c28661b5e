# The proxy hid a crash that emptied an unlogged table

**How it showed.** A job loaded a staging table in two commits, with a crash of PostgreSQL between them. It ended well, with 100 of 200 rows.

**Found by.** An outside tester of the proxy.

**Cause.** The count of commits is in a logged table.

**Fix.** The notes say whether the session has used an unlogged table. If so, a change of the timeline or of the archiver's `stats_reset` ends it with 08006, unless no such table is left.

**Test.** `ProxyRebuilds.ACrashThatEmptiesAnUnloggedTableEndsOnlyTheSessionsThatUsedOne`.

**Cost.** `pg_stat_reset_shared('archiver')` before a rebuild gives a false alarm.

**Failed attempts.** None.
