# A restored session blamed the database

**How it showed.** A client finished after the last backup of its site. After a restore, the proxy said that the database was an older backup, for which the runbook advises repeating the work.

**Found by.** An outside tester of the operator's tools.

**Cause.** A close deletes the session's record, and a missing record was taken for a count of 0.

**Fix.** The message for a missing record names both causes, and says to check the data first.

**Test.** `ProxyRebuilds.ARestoredSessionWhoseOriginalHasClosedDoesNotBlameTheDatabase`.

**Cost.** None. Keeping the records of closed sessions would tell the two apart, but the table would grow by a row for each connection.

**Failed attempts.** None.
