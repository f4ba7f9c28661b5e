# The proxy doubled a write to a foreign table

**How it showed.** A program inserted one row through `postgres_fdw`, and crashed before the reply was logged. The other table had two rows.

**Found by.** A second reading of the proxy.

**Cause.** The proxy records a commit only if the transaction has an ID. A foreign write takes none, so it passed for a read and was redone.

**Fix.** The other server commits by itself, so no record could make that exact. The proxy refuses to commit a transaction that holds a
write lock on a foreign table.

**Test.** `Proxy.AForeignTableMayBeReadButNotWrittenSinceItsCommitHasNoRecord`.

**The rest of the kind.** A redo also repeated `COPY TO PROGRAM`, and `dblink` in a trigger or a view. Refusing `dblink` by name, the first fix,
could not see those. Locks show a trigger only after it has run, which is too late here. So the proxy asks whether the database has any code
that can act outside, and if so logs a note that forbids the redo before each transaction starts. That costs a commit of the log, in such databases only.
The test is `Proxy.NoCrashRepeatsWhatActsOutsideTheDatabase`, and the model's rule is `forbid_redo_first`.

**SQL from data.** That fix still searched text, so a redo repeated `EXECUTE job.code`, `COPY` to a file, and PostgreSQL's own functions, such as one that
consumes a replication slot. No reading of text can end that. Now what cannot be read counts as all that the role could do, and a built-in volatile
function counts unless it is listed as harmless. Forbidding every superuser's redo would be simpler, but pgbench would then see errors. So a statement counts only if
it names a function that leads there, or if `pg_depend` shows that something else uses one. The notes keep a digest of that judgement, since
a session can run another's new function before it has read it. The tests follow the one above.
