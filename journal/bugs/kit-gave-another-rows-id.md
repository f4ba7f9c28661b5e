# A kit server was given another row's ID

**How it showed.** A server deferred an `INSERT` and answered with `last_row_id()`. Three bookings all got the ID 1.

**Found by.** An outside tester of the libraries and the kit.

**Cause.** `last_row_id` asked SQLite without running the deferred statements, as every query does first.

**Fix.** It runs them.

**Test.** `ServiceSql.TheLastRowIdIsThatOfADeferredInsert`. The tester's script failed before the fix, and passes.

**Cost.** None.

**Failed attempts.** None.
