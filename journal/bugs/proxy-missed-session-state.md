# A rebuilt session lacked state that no catalog lists

**How it showed.** After a rebuild, `current_setting('app.v', true)` was NULL, and `random()` no longer followed `setseed`.

**Found by.** A second reading of the proxy.

**Cause.** PostgreSQL lists neither custom settings nor the seed, so the proxy reads their names from the SQL. It did not read views,
`CREATE TABLE AS`, or a function that was made after it had last read the functions.

**Fix.** It reads those too, and checks a transaction's calls again before its commit. It refuses `setseed`.

**Test.** `ProxyCrashes.SettingsThatAViewOrANewTableChanges` and `Proxy.RefusesByNameWhatCannotBeRebuiltAndCommitsNothingOfIt`.

**The rest of the kind.** A computed name was still missed in a trigger, a view, a default or a policy, and behind a function that only calls another.
So was a `NOTIFY`, which a redo then sent twice. The proxy now reads every function, and a transaction's locks say which relations' code it may have run.

**A `SET` whose whole text is data** has [an entry of its own](rebuild-lost-a-custom-setting.md).
