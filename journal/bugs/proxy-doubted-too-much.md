# The proxy's new checks failed harmless sessions

**How it showed.** In five ways, none of which 0.3.0 had:

- A default of `'Set manually.'`, or a view with `'Notify customer'`, failed a commit.
- A deferred trigger's write to a local table was refused, since a foreign table had that name in another schema.
- After dynamic SQL and a rebuild, reading a role's own default ended the session.
- So did `current_setting($1)`.
- A crash that lost another database's asynchronous commit ended a reader.

**Found by.** An outside tester of the clients, who tried the fixes.

**Cause.** Each check took the worst case: any string for SQL, any table of that name, any setting for unknown, and any visible commit for one that was read.

**Fix.** A string is refused only in code that runs SQL of its own making. A table's schema counts. Defaults are watched, and a parameter is read at its Bind.
A recovery that reaches the noted flush position is enough for a reader.

**Test.** `Proxy.NorIsPlainTextOrALocalTableWithAForeignOnesName`, and `DynamicSqlLeavesNoDoubtOfARolesDefaultOrANameInAParameter` and
`AReaderOutlivesTheLossOfAnothersAsynchronousCommit` in `ProxyRebuilds`.

**Cost.** A reader is not told if an asynchronous commit that it did read is lost. That part was [later undone](reader-went-back-in-time.md#a-second-restart-and-asynchronous-commits), with its test.

**Failed attempts.** None was built. Waiting for the flush would tell it, but would delay each read in such a cluster by up to three times `wal_writer_delay`.

**Beside dynamic SQL.** `'Set manually.'` was still refused in a function that also has an `EXECUTE`. A computed name now counts only in a string that starts what is executed (`Proxy.WhatOnlyLooksLikeSomethingRefusedIsNot`).
A `LISTEN` or `setseed` in a branch that is not taken stays refused: PostgreSQL shows the first only after the commit, and the second never.
