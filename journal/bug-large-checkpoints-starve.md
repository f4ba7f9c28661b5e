# Large checkpoints grew too old on a slow disk

**How it showed.** With each node's disk held to 16 MiB/s, five processes that keep dirtying 16 MiB had checkpoints up to 41 s old, where
the outside check allows 30 s. Calls went on, and nothing was lost.

**Found by.** The outside check, on 0.1.0 and in each run since.

**Cause.** A checkpoint's age reaches twice the time from its copy to its commit, which must therefore stay below 15 s. Each batch and checkpoint of one run was logged.
Of about 570 MiB that the busiest disks wrote in 41 s, 260 were urgent, 125 small checkpoints and 190 bulk. That is over 16 s for a round of all five, even if it is shared evenly.
It was not: they took 9 to 29 s. Bulk comes in blobs of 4 MiB, and a node's window was smaller than one. So a node had one or two under way by chance, and its checkpoints
shared those.

**Fix.** Each shard has one blob of bulk under way, and more only if they fit the window. Bulk has twenty parts of the disk where it had three.

**Test.** `BulkPuts`, and the check's `slow_disks`. That was broken in both runs without the fix, with ages of 38 and 40 s. With it the promise held, and the
oldest large checkpoint was 27 s, so the margin is small.

**Cost.** Small checkpoints get three parts in 23 while bulk waits, where they had half. Their greatest age in that run was 14 s, as without the fix.
A node may have 16 MiB of bulk under way on a slow disk.

**Failed attempts.** Three or four times the part for bulk, alone, left the promise broken, and with a window of 16 MiB for each node the age was 34 s. With the blob for each
shard, nine parts gave 29 s. A larger floor for blobs that are not urgent gained nothing.

**Second reader.** None yet.
