# A query string that PostgreSQL refuses was committed

**How it showed.** PostgreSQL refuses `DISCARD ALL; INSERT ...` with 25001. The proxy ran both.

**Found by.** An outside tester who compared random sessions with direct ones.

**Cause.** The proxy runs such a string in parts, and began its own block only for the second.

**Fix.** A `DISCARD ALL` that is not alone runs in that block, as `LOCK` does, and PostgreSQL's error is passed on.

**Test.** `ProxyRedo.ADiscardAllAmongOtherStatementsFailsAsInPostgres`. The tester's script failed before, and passes.

**Cost.** None.

**Failed attempts.** None.
