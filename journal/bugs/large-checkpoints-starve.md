# Large checkpoints grew too old on a slow disk

**How it showed.** With each node's disk held to 16 MiB/s, five processes that keep dirtying 16 MiB had checkpoints up to 41 s old, where
the outside check allows 30 s. Calls went on, and nothing was lost.

**Found by.** The outside check, on 0.1.0 and in each run since.

**Cause.** A checkpoint's age reaches twice the time from its copy to its commit, which must therefore stay below 15 s. Each batch and checkpoint was logged, and three things lengthened that time:

- Of the 590 MiB that the busiest disk wrote in 41 s, 200 to 260 were urgent. A program with `--parallel` needs a checkpoint for each output, and takes the next as soon as one is stored.
  About ten small ones thus took whatever they could get, ahead of all else.
- A batch that held up the log was followed by as long a rest, so bulk could never get over half of the disk.
- Bulk comes in blobs of 4 MiB, and a node's window was smaller than one. Its checkpoints shared one or two, and later those of a shard shared one.

**Fix.** While bulk crowds a slow disk, a process rests between requested checkpoints, and the disk's rests are shorter. Each checkpoint has one blob of bulk under way.
Bulk has twenty parts of what is not urgent, where it had three. See `docs/design/overload.md`.

**Test.** The check's `slow_disks`. Without the first two changes and with one blob for each shard, six turns gave greatest ages of 27 to 33 s. With all, eight turns gave 18 to 28 s, and seven of those 24 s at most. All ran on a busy machine.
`BulkPuts`, `WritePace.RestsLess` and `SlowDisk.IsCrowdedByBulk` pin the rules, and were not run against the old ones. Only the check covers the rest between requested checkpoints.

**Cost.** On such a disk, an output or call of a parallel program can take up to 1 s longer, and so can a `checkpoint` that follows another. Other calls meet the delay of a batch more often, which was not measured.
A node may have 16 MiB of bulk under way. More large processes, or a slower disk, still stretch the age without bound.

**Failed attempts.** The greatest age in each turn, in seconds:

| Attempt | Ages |
|---|---|
| Three or four times the part for bulk, and a window of 16 MiB for each node | 34 |
| One blob for each shard, and twenty parts | 27, 25, 33 |
| One blob for each checkpoint, alone | 28, 31, 29, 34, 32 |
| That, and rests a quarter as long. The disk was already full, and urgent blobs kept their share | 27, 27, 27, 33 |
| A large checkpoint puts off its copy while its node's disk writes other bulk, for four times its own length. Nodes with an idler disk did not wait | 31, 38, 37, 33 |
| The same for up to 10 s, with one blob for each checkpoint. Those that fall due as the disk slows still run together | 23 to 31, in ten turns |

Added to the fix, that last one gave 19 to 20 s, which did not seem worth another mechanism.

**Second reader.** Of the earlier changes to the window and the parts: ran three processes of 40 MiB and three small ones on four nodes, through three kills and three freezes. Every `checkpoint` succeeded, no output was lost,
and none ended over 4 s old. None has read the rests.
