# Slow and full disks: what is left open

## A replica that was left behind lengthens the next failure

A commit needs three disks, and a replica counts only once it has all the blobs that its log names. So after another member's loss, calls wait until the slow disk has written the shard's checkpoints, or the spares have.
With a disk that answered four times a second and 64 MiB of checkpoints, a signal got no answer in 60 s (`slow-replica-lengthens-a-failure`).

| Option | Verdict |
|---|---|
| Pace the owner, so that no replica is over 3 s behind | That was the rule until checkpoints had to be on time. A disk that is slower than the checkpoints then makes all of them late, with no fault at all |
| Replace the member | The coordinator does so after a minute, if there is another rack (`Quarantining.ADiskThatIsSlowOnlyForBlobsIsLeft`) |
| Call the spares | [They are called after 3 s](bugs/checkpoints-waited-for-a-needed-laggard.md), on six racks or more |
| Let the laggard take committed entries without their blobs | Not built. Its log would no longer be a state that the shard once had, which `shard accept-loss` and recovery rely on. And the next checkpoint names most of those blobs again, so the log would stop there |

So a site of four machines has no remedy but a quicker disk.

## A start on a full Btrfs or ZFS disk with a snapshot

A start must sync its count of starts and a batch of the log before it may vote. The snapshot keeps the blocks of the reserve, so giving that up frees nothing, and nor would any command.
Stopping early does not help either, since other programs and the snapshots fill the disk. A reserve in a Btrfs subvolume of its own would stay out of snapshots. We did not build that: it puts a second device number inside the folder, which copies and the checks of a disk's identity would all have to allow for, and it does nothing for ZFS.

## A shard's log of over 1 GiB

One batch rewrites at most 1 GiB, so a larger log delays an erasure on its nodes until it is trimmed. Forcing checkpoints would add nothing: a process takes one after 4 MiB of log, and its shard then trims.
So a log stays that large only while hundreds of one shard's processes cannot take a checkpoint at all. Rewriting a log in parts would mend that, but changes the format. We have seen it only with a lowered limit, in `LargeLogs`, and have no script.
