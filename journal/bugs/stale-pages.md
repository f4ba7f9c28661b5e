# A page of an earlier time passed its seal

**How it showed.** One dropped write took a pinned ledger's balance back from 300 to 1,000. A backup that was unpacked over a crashed ledger, and then opened with `sqlite3`, had 500 that had been paid out.

**Found by.** Both were known limits, which an outside tester reproduced.

**Cause.** A seal has no version.

**Fix.** `server.db-seals` has every page's latest seal, and each read of the main file is compared with it. A commit appends its changes there before it can be durable. Each connection reads as far as the commit that it sees, so readers and seedings are checked too. The file is synced before a checkpoint, and SQLite's log makes up the rest after a power cut. A frame of an earlier pass through that log is known by its salt.

**Test.** `StalePages`, and `CopyPair.ACopyWithAStalePageIsNoSourceOfASeeding`. No test has a stale frame.

**Cost.** A write for each SQLite commit, a sync for each checkpoint, and 4 bytes of memory for each KiB of the database in each connection. A start without the file, as after an upgrade or a seeding, reads the whole database and trusts it. If a full disk refuses an append, nothing is checked until a later flush of the server makes the file again.

**Failed attempts.** A running sum in the first page was rejected unbuilt: it needs a scan at each failover, and misses a page that goes stale while the server runs.
The file was at first made as soon as a database had been sealed. That changed a folder whose newer tables the server then refused, so it now waits for the first flush.
