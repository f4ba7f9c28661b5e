# A shell's lost write still let `&&` destroy the only copy

**How it showed.** On a full disk, `printf … > copy && …` went on to destroy the original by `truncate`, by a second `rm`,
by `find -exec`, after `gzip` had read the short copy, or while the copy was still open.

**Found by.** A tester who tried to break [the fix for failed writes](failed-write-is-confirmed.md).

**Cause.** The guard refused only the first process, only once the file was closed, and only a removal, a rename or
`O_TRUNC`. A spoiled file could be read.

**Fix.** Until the writer has been given the error, every other process is refused, a truncation counts, and the spoiled
file cannot be read. The writer's next write or read of that file gives it the error, and lifts the guard.

**Test.** `WriteBehind.TheOnlyCopyOutlastsAShellsLostWrite` and `AnAuthorMayMakeRoomOnceAnotherWriteHasWarnedIt`.

**Cost.** A script that has lost a write cannot remove other mounted files until it writes to, empties or removes the
spoiled one. A lost write still returns success, as on NFS, so what a script then does outside its mounts is not held back.

**Second reader.** Found that a shell runs its last command by `exec`. So `rm a b` passed for the writer, was refused
only once, and removed `b`. An `exec` now makes the process a stranger to its earlier writes, also to those in flight.
Another found the guard too wide: after one lost line of `exec >> log`, no child could remove anything, so SQLite failed on a
healthy server. Now a write to descriptor 1 or 2 waits for its answer and fails as on Linux, unless it is of whole 4 KiB blocks.
While a file is open, only a lost write of whole blocks holds up other processes. The tests are `AShellsLineFailsAtOnceAndHoldsUpNothing`,
`ALineThatFailedLeavesNoHole` and `ALostLineOfAnOpenLogStopsNoRemovalByAnother` ([since replaced](short-lost-write.md)), and those above now write a block.
On a busy machine, in one run each, 1,000 `echo`s into a mounted file took 1.2 s in place of 0.1 s, and 3.2 s in place of 0.2 s
with `--parallel`.

A third tried the waiting writes under a 3 ms timer, from four children at once, and through four kills of the server or the site.
No line was lost or repeated. A writer begun under 0.1.0 resumed. One begun under an unreleased build from before this change
was parked at its replay, three times of three, since the emulation's version is the same. The narrower guard has a price. On a full
disk Python wrote and flushed a 100-byte copy, and its child then removed the original while the copy was open. That also happens
in 0.1.0, but not on Linux, nor with a copy of 4,096 bytes.

**Failed attempts.** Waiting for every write to those descriptors. `seq 1000000 > file` took 1.8 s in place of 0.17 s, and 6.6 s
with `--parallel`.
