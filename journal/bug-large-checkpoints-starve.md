# Large checkpoints grow too old on a slow disk

**Still open, but rarer.** With the changes below, three of four turns of the check's `slow_disks` kept the promise, with 25 to 27 s. The fourth had 36 s, for no known cause.
`tests/known_issues/large-checkpoints-starve.sh` runs three turns, and so may pass by luck.

**How it showed.** With each node's disk held to 16 MiB/s, five processes that keep dirtying 16 MiB had checkpoints up to 41 s old, where
the outside check allows 30 s. Calls went on, and nothing was lost.

**Found by.** The outside check, on 0.1.0 and in each run since.

**Cause.** A checkpoint's age reaches twice the time from its copy to its commit, which must therefore stay below 15 s. Each batch and checkpoint of one run was logged.
Of about 570 MiB that the busiest disks wrote in 41 s, 260 were urgent, 125 small checkpoints and 190 bulk. That is over 16 s for a round of all five, even if it is shared evenly.
It was not: they took 9 to 29 s. Bulk comes in blobs of 4 MiB, and a node's window was smaller than one. So a node had one or two under way by chance, and its checkpoints
shared those.

**Fix.** Each shard has one blob of bulk under way, and more if they fit the window or have waited long. Bulk has twenty parts of the disk where it had three.

**Test.** Three of `BulkPuts` fail under the old rule, and `OneThatHasWaitedLongHasMore` fails without the allowance for waiting. The check's `slow_disks` was broken in both turns without the changes, with ages of 38 and 40 s. All turns ran on a busy machine.

**Cost.** Small checkpoints get three parts in 23 while bulk waits, where they had half. Their greatest age was 16 to 17 s, against 14 to 15 s.
A node may have 16 MiB of bulk under way on a slow disk.

**Failed attempts.** Three or four times the part for bulk, alone, left the promise broken, and with a window of 16 MiB for each node the age was 34 s. With one blob for each
shard, nine parts gave 29 s, and twenty gave 27, 25 and 33 s. A larger floor for blobs that are not urgent gained nothing. Not tried: in the turns that failed, some
processes stored a checkpoint in 8 s and began the next at once, where they could have waited for the others.

**Second reader.** Ran three processes of 40 MiB and three small ones on four nodes, through three kills and three freezes. Every `checkpoint` succeeded, no output was lost, and none ended over 4 s old.
A slow disk was not tried.
