# Open files could outgrow a checkpoint

**How it showed.** By reading: a process whose kernel state passed 2,000 MiB took no checkpoint, and was parked.

**Found by.** Reading. It was a known issue of release 0.4.0.

**Cause.** Pipes and inner sockets stop at 256 MiB each. But each open folder holds a page of entries and up to 32 MiB of names that it has passed, and each open file of `/proc` holds its text. Nothing bounded their sum.

**Fix.** They share a count. Once the others hold as much as `--memory`, within 64 MiB and 1 GiB, a folder's next page, a text's first read and the opening of a made-up file give `ENOMEM`. The count follows from the saved state, so a replay gets the same answer.

**Test.** `Limits.OpenFoldersAndMadeUpFilesHoldNoMoreThanTheMemoryLimit`.

**Cost.** The quirk `unbounded_buffers`. The check at 2,000 MiB stays, for any other way to reach it.

**Failed attempts.** None.
