# An old database was converted in memory

**How it showed.** The first start of a server on a database of 400 MiB from release 0.1.0 took 666 MiB.

**Found by.** Reading. It was a known issue of release 0.4.0.

**Cause.** The start gives every page a seal, in one transaction. SQLite may not spill a transaction's pages to its log, so it held them all.

**Fix.** That transaction writes each page once, so it may spill. Its pages are sealed as they are written, although the first page, which says that there are seals, comes last. The start now takes 48 MiB.

**Test.** `old-database-is-converted-in-memory`. `PageRot.OneThatIsLargerThanSqlitesCacheGetsASealOnEveryPage` checks the spilled pages.

**Cost.** None.

**Failed attempts.** A plain `PRAGMA cache_spill` changed nothing, since the kit keeps that pragma from servers. Several transactions were not tried: a crash between them would leave half the pages sealed.
