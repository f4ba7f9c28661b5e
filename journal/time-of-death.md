# Telling the host's equal change by the time of the server's death

**Problem.** A storage server dies between its note that it is about to make a change and its note that it has. A program of the host then makes the very same change. The start took that for the server's own:
always for an append or in a copy of the folder, and otherwise within a guessed 20 ms or 2 s. `tests/storage/look_alikes_test.cc` shows each, by a kill at the system call.

## Which changes need proof

| Change | Both programs are told of success | Needs |
|---|---|---|
| An overwrite, cut, allocation, mode or time; an open without `O_EXCL` | A legal history: either order leaves that file | nothing |
| The same by a lock's holder | A lost update, since each had read the old value | proof |
| An append | Two must leave two | proof |
| An exclusive create, a folder, a symbolic link, a file's removal | Only one can win | has it: the inode or a hidden name |
| A rename, a link, a folder's removal | Only one can win | proof, where the witness gives none |

## Options

A probe killed a loop of note, append, note 200 times on ext4. In 143 it died between the notes: 70 times with the append made, and 73 without. So neither guess is any good. Times are from a busy machine.

| Option | Verdict |
|---|---|
| `EIO` between the notes | Fails calls at plain crashes |
| A system call that stores its result in a mapped file, as `sendfile` does its offset | By their manuals, `sendfile`, `splice` and `copy_file_range` all refuse `O_APPEND`. Without it the host's appends are overwritten |
| io_uring, with its completions in memory that outlives the server | By reading, exact for a kill, and no use for a power cut. An append took 40 µs of CPU against 0.6, since it goes to another thread and the loop waits. Containers often forbid it, and `strace` would no longer show the writes. Only timed |
| A keeper process that shares the file's position | A service manager kills it too. Not built |
| **Have Linux stamp the death on a file, and give `EIO` if the place has changed since** | Chosen. The stamp was there in 400 of 400 kills, and never earlier than the server's own write |
| The same, and delay the death past a tick by holding an AIO context | A probe that wrote as soon as the server's pipe closed had the stamp's very time in 4 of 200 kills without it, and in none with it. But each death took 50 ms in place of 0.1, and a program need not wait for the death. Dropped |

Release 0.2.0 had that stamp, and used it to guess at whole outages. Here it only bounds one system call. After a power cut the boot takes its place.

**What it costs.** Three cheap system calls around each batch of edits or change of names, and a `statx` and an unsynced note for each append. A start with unanswered edits has one more sync.
And an append that was under way at a power cut, or whose system call a kill met, now gives `EIO` if the file has its bytes and the host has written to it since, whatever the host wrote.
"Ours, then the host's line" and "the host's two lines" are the same file.

**Mistakes found on the way.**

- A start's own marks are later than the host's work, so a second start took that for the server's. A start now saves its findings before it marks anything.
- Under systemd each start has a new mount namespace, which looks like a power cut. Every kill beside a shared log would have given `EIO`. The notes now say in which boot and namespace they were made.

## What cannot be decided

The server has marked its append of `x`, and the machine is about to lose power.

1. The server's system call appends `x`. That reaches the disk, and the power fails.
2. The server is pre-empted. The host appends `x` in the same tick. That reaches the disk, and the power fails.

Every byte on the disk is the same, times included. The first is a plain crash, and is owed success and no second `x`. The second is owed a second `x`. Any note is a step of its own, which the cut can fall before.
The same holds for a rename. Only a record in the file system's own transaction would do, as Lustre has, or keeping other programs out.

A kill leaves the same residue, which io_uring could remove at the price above. We did not pay that for half of a race.
