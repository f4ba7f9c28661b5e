# A crash undid a kit server's cascade

**How it showed.** A server turned on `foreign_keys`. Rows that a cascade had deleted were back after `kill -9`.

**Found by.** An outside tester of the clients and the kit. A reader found the largest row ID and the `pragma_` tables.

**Cause.** The redo ran on a connection without the server's pragmas. SQLite also draws row IDs at random once a table has the largest, and `pragma_` tables differ between runs.

**Fix.** Once a server has set such a pragma or has such a row, nothing is logged, and SQLite commits each batch. A refusal would have stopped servers that work. A logged change may not read a `pragma_` table. A log that 0.3.0 left is still redone without the pragma, which nothing recorded.

**Test.** `LoggedStatements.KeepWhatAPragmaMadeThemDo`, `KeepTheRowIdsThatSqliteHasDrawnAtRandom` and `MayNotStoreWhatDescribesTheFile`.

**Cost.** Such a server loses the redo log's speed; not measured.

**Failed attempts.** None.
