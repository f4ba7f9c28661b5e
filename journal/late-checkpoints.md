# Why checkpoints were late at full size

## Problem

Checkpoints over 10 s old failed the checker in most runs at full size. Nothing that a run kept said what they had waited for.
So a node now logs the stages of a checkpoint that took over half its interval, and how long each replica took over a slow blob, once in 5 s at most.

**Wrong guess.** We expected robbed hosts, whose own programs and loops starve their checkpoints. In a restart at `a9d47ce2`, with 327 breaks, four late nodes that we followed had lost only 8 to 27% of their time.
Their late checkpoints waited 0.3 s for their programs, 2 to 3 s for their replicas, and **4 to 8 s for their turn.**

## Causes and changes

The window of turns held what had been stored in 2 s, and 4 MiB more. A node copies about 8 MB a second. So once a checkpoint took 2.5 s to store, the node fell behind for good, though 5 s would have been in time.
The window of puts had nearly the same limit, and both were filled by the shards with slow members.

| Change | What shows it | Cost |
|---|---|---|
| The window of turns allows for 3.5 s, and that of puts widens sooner | `CheckpointTurns.DoNotQueueUpWhileEachIsStoredInTime` | A node whose links or disks really are full holds up to three quarters more copied bytes |
| Work that a later checkpoint of another shard has overtaken fills neither window | `CheckpointTurns.OfQuickShardsDoNotWaitForThoseOfSlowOnes` and `SmallPuts.OfAQuickShardDoNotWaitForThoseOfSlowOnes` | Only the windows' upper limits then pace a slow shard |
| A slow replica writes first the checkpoints that have no quorum without it | Simulated, with a member lost and a disk that is offered twice what it can take: that shard was 5.3 and 9.8 s behind after 15 s, and falling further. It is now 1.6 and 1.1 s behind at worst | That replica catches up later in its other shards |
| A process keeps its place at the front of the loop's queue, and a higher priority, until it has been copied. Before, only its first job was hurried | Two overloaded labs side by side: the wait for the program fell from 444 ms to 192 at the median, and from 1,009 to 537 at p90. Other work took a third of their cores, unevenly. Both broke P3, P9 and P10, and the one with the change more often | Four system calls for a checkpoint that finds its program running |
| A loop that has waited long sends up to eight chunks in a turn, and not one | By reading only | Up to a millisecond of a turn that is long already |

The next restart at full size, at `41fa95bb` with many other changes and on other hosts, had 34 breaks. They were all in shards with two slow members. After the first start's backlog, its nodes logged 31 slow checkpoints, against about 380.

## What failed

- **Pushing the needed blobs as urgent ones.** They then competed with the older blobs that the same replica's log waited for, and `LeftBehind.WritesWhatTheQuorumNeedsFirstWhenAnotherMemberIsLost` failed. They have a share of their own now, below the urgent.
- **Letting the puts' window reach 32 MiB.** One late leader then left another too little of a slow disk.

## Not built

- **Stopping a program whose checkpoint is nearly overdue.** That frees nothing where the slow machine is another, and the program could lose its leases.
- **Fewer bytes.** Three quarters of a checkpoint of the reference load are [new random bytes](shortcuts.md#what-a-checkpoint-holds), and the threads that copy and compress take 2% of a host. Only fewer copies or a longer interval would save much.
