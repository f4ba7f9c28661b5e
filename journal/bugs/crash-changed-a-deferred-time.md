# A crash changed a time that a kit server had confirmed

**How it showed.** A pinned server deferred an `INSERT` into a table with `DEFAULT CURRENT_TIMESTAMP`. After a kill, the row had another
time.

**Found by.** An outside tester of the libraries and the kit.

**Cause.** Deferred statements are run again from the redo log, but only a replicated server's, or those of one with objects, were checked
for clocks and randomness.

**Fix.** Every deferred statement is checked. Where a refusal is not needed, its batch is committed by SQLite and never logged, so such
servers keep working.

**Test.** `ServiceSql.ARandomValueThatWasDeferredOutlastsACrash`. The tester's script failed before the fix, and passes.

**Cost.** One `EXPLAIN` for each text at a start, and a full commit for each batch with such a statement.

**Failed attempts.** None.
