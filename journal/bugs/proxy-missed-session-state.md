# A rebuilt session lacked state that no catalog lists

**How it showed.** After a rebuild, `current_setting('app.v', true)` was NULL, and `random()` no longer followed `setseed`.

**Found by.** A second reading of the proxy.

**Cause.** PostgreSQL lists neither custom settings nor the seed, so the proxy reads their names from the SQL. It did not read views,
`CREATE TABLE AS`, or a function that was made after it had last read the functions.

**Fix.** It reads those too, and checks a transaction's calls again before its commit. It refuses `setseed`.

**Test.** `ProxyCrashes.SettingsThatAViewOrANewTableChanges` and `Proxy.RefusesByNameWhatCannotBeRebuiltAndCommitsNothingOfIt`.

**Still possible.** By reading: a trigger that sets a custom setting for the session under a computed name.
