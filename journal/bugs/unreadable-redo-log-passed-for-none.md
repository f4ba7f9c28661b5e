# A redo log whose lookup failed passed for none

**How it showed.** A pinned ledger was killed, and its disk failed to read the inode of `server.db-redo` at the next start. The server was refused as an old copy from then on, and the rebind lost 20 confirmed transfers.

**Found by.** A tester of release 0.4.0.

**Cause.** SQLite's `xAccess` answers "absent" whenever `stat` fails. The start went on without the log, and saved a new salt.

**Fix.** An absence is confirmed by `is_present`. A log that cannot be opened no longer counts as synced, and a failed read no longer passes the check of an old `server.db-wal`.

**Test.** `ReadErrors.AtThePinnedServersStartCostNoCommit`, and the script `unreadable-inode-loses-confirmed-transfers`.

**Cost.** One `statx` at the opening of a database that has no redo log.

**Failed attempts.** None.
