# An absent server held up work on another

**How it showed.** A child logged to a mount of a server that was down. Its parent, which never heard from it, stood still
on a mount of a healthy server.

**Found by.** The review of release 0.1.0.

**Cause.** To keep the program's order, every operation on a path waited for all of the image's writes.

**Fix.** A write to another server is waited for only by its own process, until that makes a system call from which others
could learn how far it has got. `kernel/hearing.cc` lists the calls that are silent, so any other errs toward waiting. The
limit on writes in flight is for each server. An exit tells much, as by closing pipes and freeing locks. So it ends the
process's other threads, and then waits for the writes that nobody knows of before it closes anything.

**Test.** `WriteBehind.AnAbsentServerHoldsUpOnlyThoseWhoMayKnowOfTheWrite`,
`AnExitWithAWriteToAnAbsentServerHoldsUpNobodyElse` and `AnExitClosesNoPipeBeforeItsWritesAreAnswered`.

**Cost.** Not measured. A writer that forks, reads, has shared memory or ends as the first process still holds up the whole image.

**Second reader.** A child wrote to a dead server, and then slept, closed, synced, printed, opened a file or wrote on.
Its parent went on working on another mount. The parent stood still if the child exited, or called `stat` and `getcwd`.
The wait at an exit, and more silent calls, came of that. At first a signal could kill a child that waited so, and its parent
saw that in place of its status. Now the status is fixed and signals are dropped (`NoSignalReachesAChildWhoseExitWaitsForThem`).
