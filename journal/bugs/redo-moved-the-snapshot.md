# A redo copied later data

**How it showed.** A transaction copied addresses to an archive, and a second connection blanked them. The redo copied the blanks, and committed. A redo also took locks again without a word.

**Found by.** An outside tester of the proxy.

**Cause.** The digest covers only what the client was told, and a row count says nothing of values.

**Fix.** The notes keep a snapshot from just before the `BEGIN`. A redo fails if anybody else has committed since, and the transaction is above READ COMMITTED, has an open cursor, writes what it reads unseen,
or has a table or advisory lock of its own asking. The rows that rebuilds write, and this database's automatic analyses, do not count.

**Test.** `ProxyRebuilds.WhatDependsOnItsMomentIsRedoneOnlyIfNobodyElseHasCommitted`. `NeitherAnEarlierCommitNorAnotherRebuildIsARival` guards the other side.
An analysis in another database cannot be told from a rival. So the tests that demand no error now run with autovacuum off, and `AnAnalysisInAnotherDatabaseCostsAtMostARetry` has one at each turn.

**Cost.** A round trip to PostgreSQL for each `BEGIN`. In a busy cluster a crash nearly always fails those transactions. Row locks are still retaken in silence, as is a lock whose rival wrote nothing.

**Failed attempts.** None was built. Scanning the tables for new row versions would tell rivals from strangers, but misses deletions, and PostgreSQL's counters of those lag by up to a minute.
