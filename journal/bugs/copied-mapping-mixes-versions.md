# A copied mapping could hold two versions of its file

**How it showed.** With no snapshot, a `MAP_PRIVATE` of a mounted file was read in calls of 1 MiB. A write between two of them left a mapping
with an old start and a new end, which the file had never held. Release 0.2.0 read every such mapping that way.

**Found by.** Reading the fallbacks of [snapshots](../lazy-files.md).

**Cause.** Nothing checked that the file stayed the same.

**Fix.** The range is read again and compared with the copy, and the file's status is taken before and after. After three tries `mmap` fails with `EAGAIN`, by name.
An old log replays the single reading. A process of 0.2.0 that is converted in the middle of one starts over.

| Option | Verdict |
|---|---|
| Only the status | A host's times are coarse, and miss stores through a shared mapping |
| Only the bytes | A writer that alternates two versions can give the same mix twice |
| Both, but only the bytes if the file has grown | Chosen for 0.3.0. A host's program that moved a flag to and fro while it appended then gave a mix |
| Both, always, and then a snapshot however large the file is | Built. A second tester then could not map a log that got 50 lines a second |
| **That, but a file that has grown is read up to 16 more times, or for 128 MiB** | Chosen. Nothing tells a host's append from its overwrite, so this makes a mix unlikely, and not impossible |

A mix can still pass if a host's program changes bytes and changes them back between their two readings, through a mapping that sets no times. So it can if a writer does that in step with every reading of a file that grows.

`execve` of a mounted program had the same fault, and has the same check. It cannot start over, since the old program is gone, so a changed program ends with `SIGSEGV`.
One that 0.2.0 had begun to load is finished unchecked.

**Tests.** `CopiedMapping.*` and `CopiedProgram.*`. Four and two of them fail without the fix.

**Cost.** Such a mapping sends twice its bytes through the log. That was not timed. It also fails if others keep overwriting another part of the file.

After 0.3.1, the server first [makes mapped stores set the times](../errors-in-doubt.md#stores-through-the-hosts-mapping). `CopiedMapping.IsRefusedAlsoIfThoseChangesAreStoresThroughAMapping` failed without that.
