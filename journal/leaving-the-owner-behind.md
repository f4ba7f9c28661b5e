# Leaving the owner's disk behind

## Problem

A checkpoint needed its owner's own disk, although a commit does not. So [one stalled host broke P3](bugs/stalled-owner-delayed-checkpoints.md) for all its processes, until they had moved.

## Options

| Option | Verdict |
|---|---|
| Move the shards within 3 s | Not enough. A move took 1.4 to 5.8 s at full size, after the coordinator had seen the stall |
| Write the entry to the owner's log before its blobs | Not built. After a power cut, that log could be the best one and name a blob that no disk had kept. A trim would also free the owner's last complete checkpoint |
| Hold back all of the shard's changes while any blob is owed | Not built. On a disk that is slow but moves, some blob is always owed, so the log would never be written |
| **Hold back the entries from the first that names an owed blob** | Chosen. On its disk the owner is then a laggard like any other, so recovery, elections and formats are unchanged |

## Rules

- A put treats the owner as it does the other members. It leaves the owner behind only if the rest form a quorum that has the blob and is as far on in the log.
- The owner keeps such a blob in memory, reads it from there, and writes it again if the write fails. Past 128 MiB, puts wait for the disk as before.
- It reports only what is on its disk, so each commit is still on three disks.
- It trims and forgets only as far as its own disk has the entries that replace the old ones.
- When it resigns, it drops the held entries, and gets them from the next owner.

`models/blobs.pml` has the holding and the rule for trims, and fails without either. The store's random faults now stall disks too.

## Gain

On one machine with four real ext4 disks, one disk answered once in 3 s, and no coordinator moved anything (`stalled-disk-delays-checkpoints`). These are the oldest checkpoints in one run of each build.

| The stalled node | 0.4.0 | Now |
|---|--:|--:|
| Leads the shard | 14.8 s | 4.3 s |
| Follows it | 15.4 s | 5.0 s |

Release 0.4.0 also lacks [the fix for two slow members](bugs/two-slow-members-stalled-a-log.md).

## Cost

- Up to 128 MiB of memory for each node, which its count of memory leaves out.
- While the owner is behind, every commit needs all three followers, and old checkpoints stay on their disks for longer. If a follower is then lost, calls wait until the owner has caught up or the spares have.
- A volume shard's owner is never left behind, since its copies may have applied what it would drop. Its server waits for that disk in any case.
