# A write to a file named like a journal was never sent

**How it showed.** A program with a database open wrote a checksum of four bytes to its own `orders-journal`. The write returned, and was missing after its output and its end.

**Found by.** An outside tester of the files.

**Cause.** The write was taken for the start of one of SQLite's records, by its size and its file's name. Neither output nor an exit sent it.

**Fix.** [No write is held back](killed-sqlite-writer-spoils-later-commits.md) any more.

**Test.** `SqliteWal.AWriteBesideItIsStoredOnceItHasReturned`, which fails under the old emulation.

**Cost.** As there.

**Failed attempts.** None.
