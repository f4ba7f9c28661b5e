# The proxy doubled a write to a foreign table

**How it showed.** A program inserted one row through `postgres_fdw`, and crashed before the reply was logged. The other table had two rows.

**Found by.** A second reading of the proxy.

**Cause.** The proxy records a commit only if the transaction has an ID. A foreign write takes none, so it passed for a read and was redone.

**Fix.** The other server commits by itself, so no record could make that exact. The proxy refuses to commit a transaction that holds a
write lock on a foreign table. It also refuses `dblink` by name.

**Test.** `Proxy.AForeignTableMayBeReadButNotWrittenSinceItsCommitHasNoRecord`.

**Still possible.** A redo repeats any other effect outside the database, such as `COPY TO PROGRAM`, or `dblink` in a trigger or a view.
