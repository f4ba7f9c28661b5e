# A lost lock failed the unrelated calls of other threads

**How it showed.** The audit broke `progress` once: a thread got `EIO` for a ledger's lease, in the moment between a resume
and another thread's letting go of a file lock that it had lost.

**Found by.** The project's audit, in a run of all the tests.

**Cause.** [The fence for lost locks](lost-lock-writes-elsewhere.md) refused every thread's changes on other servers,
since it cannot know what a lock guards.

**Fix.** Only the thread that took the lock is refused at once. Any other waits for the lock to be let go, and fails after
10 s. A taker waits for the work that its lock guards, so such work still fails. The audit is unchanged.

**Test.** `test_another_thread_goes_on_only_if_the_taker_lets_go_without_it`.

**Cost.** Guarded work in another thread or a child, as under `flock FILE COMMAND`, gets its first `EIO` 10 s later. A taker
that lets go without waiting for its helper lets that helper's change through, as on Linux. The checkpoint has two new fields.

**Failed attempts.** None. Fencing only the taker was rejected, since a pool's thread would then lose updates.

**Second reader.** Took a paused holder's lock. A pool's thread, a forked child and a thread whose taker had ended each got `EIO`
for an enqueue after 10.0 s, also with a crash of the node in that wait. Each could enqueue once the file was closed.
