# Large checkpoints grow too old on a slow disk

**Open.** With each node's disk held to 16 MiB/s, processes that keep dirtying 16 MiB have checkpoints up to 41 s old, where
the outside check allows 30 s. Calls go on, and nothing is lost: a resume replays more.

**Found by.** The outside check, on 0.1.0 and in each run since.

**Cause.** A checkpoint's age reaches twice the time from its copy to its commit. That time was 10 to 12 s for three of five
such processes, and 21 to 26 s for the other two. We infer that those two shared a node, since a slow disk is shared between
the nodes that feed it, and not between their checkpoints.

**Failed attempts.** Tripling bulk's part of the disk, in `WriteQueue`, left the promise broken, and was undone. Four times its part
gave 41 s, and with 16 MiB of bulk under way from each node as well, 34 s. Small checkpoints' median age then rose from 2 s to 3 to 5 s. Each is one run on a
busy machine. In 41 s of a run without those changes each node wrote about 550 MiB of blobs, of which 130 to 240 were urgent, so the disks have little to spare.

**Test.** `tests/known_issues/large-checkpoints-starve.sh`, which is expected to fail.
