# A storage server beside other programs

Four faults had one root: the server took the files for its own. It redid old writes over later edits, held
locks only in its table, took an inode's identity to be unique, and took it to be permanent.

## Whose bytes are newer

A start used to redo every logged edit unless the boot and mount were unchanged. A clean stop left up to two seconds of
edits in the log, and systemd gives each start a new mount namespace. And when they were unchanged it redid nothing,
which lost a write whose sync had failed: Linux marks the page clean, and reports the error once.

| Option | Verdict |
|---|---|
| Sync each file before the reply | Closes nearly all of it, for a second sync in every batch. Not built |
| Keep the bytes that each write replaces, and merge | A read for each overwrite. And a merge is wrong for a database: pages of two histories make a corrupt file |
| Empty the log at a clean stop | Done, but no help after a crash |
| **Judge each file as a whole, by its times** | Chosen, and since replaced (`storage-redo.md`). The later writer wins, and what it may have lost is saved aside |

The two mistakes are not equal. Taking our own write for another's loses an answered write at an ordinary power cut, with
no other program in sight. So every bound on "the server last touched this file" had to be a proof, not a margin. A batch
records when the one before it was applied, the last batch is bounded by the boot, and a redo syncs a note that it has begun.

**What I missed.** `fallocate` with `FALLOC_FL_KEEP_SIZE` sets the time of modification, and it runs before the commit. Three
old tests caught that at once, since every second write looked like another program's. It would also have let an
uncommitted write condemn the committed ones. The time is now put back, and since a power cut can fall between the
two calls, a time just after the bound counts only if the unsynced mark survived or the bytes bear it out.

A write now costs one `utimensat` more, and each file of a batch one `statx` more and one query fewer. None of that was timed.

## Locks

One descriptor for each locked file holds the union of the callers' locks, so the table still decides among callers, leases and all.
A descriptor for each owner would let the kernel decide, but a lapsed owner must lose to a caller and not to the host.

A helper process could hold the descriptors while the server restarts. It would outlive `perdure down`, and not a reboot or
a move, so the check at a start is needed anyway. With that check alone, a holder is told of a loss, and never acts under one.

## Twins and copies

A file system's UUID is cloned with it, and a device's number changes at each mount, so neither can join the identity.
Objects with equal identities are told apart by asking where each one's path leads now.

For a moved folder, adopting whatever is at the path breaks the promise that a handle never reaches another file. Marking
files with an extended attribute fails because plain `tar` and `rsync -a` drop those. So the server records size and time,
which they keep. Inode numbers are carried over too, because SQLite refuses to write to a database whose number has changed.

## What a second round of inputs broke

Eleven kinds of later edit were tried after a stop, a kill, a new mount namespace and a power cut, and nine ways to copy a
folder, from both releases, stopped and crashed. Of those 36 copies, 21 killed the program.

| Input | Result | Now |
|---|---|---|
| `flock lock` around a counter in another file, with the server restarted | Both sides succeeded, and one update was lost | The overwrite fails. Revoking on any change during the gap would kill every daemon with a pid file |
| A kill, and then `cp -p backup file` | The write was redone into the backup, which gave a file that never existed | The backup stays. A power cut and a `chmod` leave the same times, so the file's attributes are recorded too |
| `cp -r`; `rsync -a` within the second of a write, which then does not set the time | `ESTALE` | Such a time is no evidence, and the bytes decide |
| `tar -x` or `rsync` over the folder | Not seen as a move, since the folders stay | The database's inode marks the place |
| A file dropped into an open folder; a crash in the middle of a create or rename | `ESTALE`; `EIO` | Folders need no exact time, and changes of names are carried over |
| A snapshot mounted in place of its disk | The program went on, and left 89 zeros in its log | A time of change cannot go back, so the synced one is recorded |

The `statx` of each path step is gone, since the step before has just made one. The `utimensat` stays: without it a kill
before the commit makes answered writes look overwritten. So does the `fstatvfs`, by which `access` knows a read-only disk.
