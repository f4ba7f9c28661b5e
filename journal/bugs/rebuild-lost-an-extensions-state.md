# A rebuilt session lost an extension's state

**How it showed.** After a rebuild, `show_limit()` and `isn_weak()` gave their defaults.

**Found by.** The review of the known issues.

**Cause.** `set_limit` changes a setting that no SQL names. Other extensions keep state in the backend's memory.

**Fix.** That setting is watched. A session that has used a function with private state, and has been rebuilt since, ends with 08006 when it next uses one.
Those are `isn_weak`, two extensions for variables, and bodies that name `GD`, `SD` or `%_SHARED` and prepare no plan.

**Test.** `ProxyRedo.AnExtensionsStateIsKeptOrItsLossIsTold`. Only `isn` and `pg_trgm` were tried.

**Cost.** A function that keeps only a cache there can end a session needlessly. The state of an extension that the proxy does not know is still lost: no catalog shows it.

**Failed attempts.** None.
