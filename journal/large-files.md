# Mapping, running and holding large files

**Problem.** One process that mapped 300 MiB of a mounted file caused failovers without end. The pieces were gathered in the
thread's memo, each 4 MiB of log asked for a checkpoint, and each checkpoint serialised the whole memo on the node's loop.

**Chosen.** The pieces go straight to the program's memory, where checkpoints already copy only what changed. An `exec` loads
its segments the same way, after the old program has gone. Each 8 MiB of any transfer ends with a `yield` call. `sync_streams`
would have served, but in a parallel process it waits for a checkpoint. A replay now also gives way, since it has all answers at hand.

**A wrong guess.** I thought that this was the whole kind. Private files did the same, and I designed a save on a worker thread with
the process frozen, before finding that heartbeats already leave from inside long work (`long-turns.md`). Four stretches had no note
of progress: freeing a file, moving it to shared pages, hashing those, and copying them.

Four nodes on a shared 32-core machine with a load of 40 to 250, one run each.

| The program | Changes of a shard's owner, with only the first fix | With both |
|---|---|---|
| maps, reads, writes or runs 900 MiB on a mount | 0 | not run again |
| `fallocate` of 4 GiB in `/tmp` | 53 | 0 |
| maps 3,000 MiB of `/tmp` shared | 109 | 0, and had not ended after 35 s |
| fills 2,000 MiB of shared memory | 99, before the last of the four | 0 |

A neighbour still paused for up to 6.6 s, because each checkpoint hashes every shared page on the loop.

**Shared mappings of mounted and host files** are refused. Refreshing a copy by polling would show another's write late, which is a
wrong answer to a reader that has been told of it. Installed software is exempt, since Java cannot start without sharing its `modules`.

Mounted files have since got [snapshots](lazy-files.md), which replace this copying and allow read-only shared mappings.
