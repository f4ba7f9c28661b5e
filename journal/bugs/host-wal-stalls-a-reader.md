# An open connection to a host's database in WAL mode stalled, or missed commits

**How it showed.** A program kept a connection to a host's SQLite database in WAL mode. After the host had used the database, a read stalled for 10 to 18 s and then failed, on that connection and on each new one beside it.
Until that began, the kept connection missed the host's commits with no error. There was no fault.

**Found by.** A second reader of [locks on host files](host-lock-held-nowhere.md). The missed commits were found while it was being fixed.

**Cause.** Only the lock on the `-shm` file stood between a transaction and an old copy of the log. It was refused once that file's time had changed, which SQLite takes for a busy database and tries again for ten seconds.
The host's stores through its mapping set that time only now and then, so otherwise it was granted.

**Fix.** SQLite cannot map that file here, and makes its own index of the log. So the lock is simply granted. SQLite asks for the log's size as each transaction begins, and that `fstat` gives `ENOLCK` if the host's log has changed.

**Test.** `test_a_kept_connection_misses_no_commit_and_holds_up_no_new_one`, which got an old count without the fix. The known issue's script now exits with 0.

**Cost.** A query of the host for each `fstat` of the log, in place of two for each lock. A connection fails with "disk I/O error" after the host's next commit, as one with a rollback journal fails. That can be during its first statement:
on a loaded machine, beside a host that committed every 10 ms and checkpointed five times a second, 50 of 906 new connections got their rows in 25 s. Before, 8 of 14 did, and three stalled.

**Failed attempts.** None was built. Only granting the lock would leave a kept connection with old rows for good. Pinning the log again at each `fstat` would let a busy host keep SQLite rebuilding its index.

**Second reader.** A kept connection, an unused one and a new one were read after each of eight steps of commits, checkpoints and crashes. In WAL mode each gave the right count or an error at once, and a new one always gave the count.
With a rollback journal the two older ones gave an error after about 5 s each once the host had committed, as before the fix. A host that writes during a read was not tried.
