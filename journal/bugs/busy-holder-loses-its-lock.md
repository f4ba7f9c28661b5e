# A busy holder lost its lock with no fault

**How it showed.** A holder made reads of 64 MiB back to back. After one term a rival had its lock, and saw its work half done.

**Found by.** An outside tester of the promises.

**Cause.** The node looked for locks at its tick, and only if the process was not inside a system call just then.

**Fix.** The grant itself starts the renewals. The list of locks is brought up to date at the end of each of the process's own jobs.

**Test.** `test_a_busy_holders_lock_is_renewed_for_a_whole_term_past_its_next_renewal`.

**Cost.** A look at the mounts in each job, and a renewal for locks that are too short for a tick to have seen, at most eight in a term.

**Failed attempts.** None.
