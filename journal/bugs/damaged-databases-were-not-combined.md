# Damaged databases were not combined

**How it showed.** If each copy of a replicated server had a damaged page, even in different places, the server stayed down. Three of the copies were also overwritten by seedings that could not end.

**Found by.** Reading the design.

**Cause.** A seeding needs one sound source, and began to overwrite before it knew that it had one. Copies lay their pages out differently, so pages cannot be mended as blocks are.

**Fix.** A damaged copy is left alone until its source has checked its whole database. `server rebind` and `server back-up` fetch the damaged databases that are at the same record,
and copy each table in the order of its keys, changing source at each bad page.

**Test.** `test_a_rebind_combines_databases_that_are_all_damaged`, `CopiesDisks.DamagedDatabasesAreCombinedOnlyIfNoRowIsLost` and `Seeding.ADamagedCopyIsNotGivenUpForASourceWhoseDatabaseIsDamagedToo`.

**Cost.** The source of a damaged copy reads its database twice. It takes an operator and ends old handles. If the same rows are damaged in every copy, the rebind fails and names the table: a ledger without them would answer wrongly.

**Failed attempts.** None.
