# A redo repeated `setval`, and the effect of a foreign read

**How it showed.** A redo set a sequence back, so three numbers were drawn twice. Another read a foreign view again, which booked a second truck.

**Found by.** An outside tester of the proxy.

**Cause.** `setval` was listed as harmless, and foreign tables were not listed at all.

**Fix.** Both count as acting outside. So do the views, parents and tables with policies through which a foreign table is read, and functions that name any of those.

**Test.** `ProxyRebuilds.NeitherASetvalNorAForeignReadIsRedone`.

**Cost.** Such a transaction waits for one more commit of the log, and a crash gives it 40001. So does all dynamic SQL in a database with foreign tables. A `setval` that is wholly in data is still unseen for a role with no other rights.

**Failed attempts.** A role that may update any sequence was counted as one that can act outside. `rerun-repeats-a-setval-from-data` then passed. But one audit trigger with `EXECUTE` took the rerun from
every transaction of a role that owns a `serial` column, even a plain `INSERT` into another table, which 0.3.0 reruns. A sequence's lock cannot tell `setval` from `nextval`, and shows only after the statement, when a crash may already have come.

**Later.** That cost was accepted: dynamic SQL is [never rerun](../safe-reruns.md#dynamic-sql), and the script passes.
