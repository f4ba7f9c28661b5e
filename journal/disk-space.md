# Disk space and erasure

## What was wrong

| Seen | Cause |
|---|---|
| After a few bad bytes in its log, a node filled its disk within eight clean restarts | While a damaged log lay aside, each start kept every blob that the log did not name. The 10 minutes began again at each start |
| On a disk with 64 MiB to spare, work sometimes never resumed after the disk had been full: 1 run in 36 here, twelve at a time | Dead checkpoints took the freed space. A replica that is far behind kept dead blobs for a minute, and one that had no room stayed far behind. The ledger shared the disk |
| The same in 1 of 36 runs, once that was mended | `up` returned while a late member of etcd was still taking its 122 MiB, so the 64 MiB were never there to be freed. It now waits for new members |
| `cat /dev/urandom` took a site down, and `kill` hung | Output was limited to 8 GiB whatever the disk. A node that could not store a blob would own no shard, and `kill` needed a blob for the end of the output |
| A full server could not remove a file, or start | A batch was undone whole, and a start must commit |
| A purged process's environment stayed on every replica | Files of the log are reused and not cleared, as is the free space of the blobs' file. The last record kept the whole spec |

## Bounding a process

None of the first three was built.

| Option | For | Against |
|---|---|---|
| A default `--disk` of a quarter of the disk | The limit exists, and is logged | It misses memory and `/tmp`. Four processes still fill the disk. Programs die of `EDQUOT` because a neighbour grew |
| Park a process that is over a share | It covers everything | An operator must resume each one after a disk that was full for a second |
| Hold every process below a level of free space | Simple | One process stops the site |
| Hold a process that has more than twice the room left (chosen) | No size to choose. The largest stop first, and go on by themselves | A process cannot use the last third of an empty disk |

The last is the dynamic threshold of switches' shared buffers. A byte in the log counts four times. With two, a process that
was held for its log could not afford the checkpoint that would shorten it.

Forty floods at once on disks of 150 MiB took a first version down. Each process was let through with a batch of 1 MiB at every
tick, and every shard copied its floods' logs forward to trim them, so the log grew by 100 MiB in 1.6 s. A batch of that size never
fitted, because the reserve was refilled between the tries. Now a shard carries its debt from tick to tick, and copies little.

That still bounded only what a program did between system calls. Forty `dd bs=8M` jammed the log of all four nodes for good: one write
is recorded whole, and `kill` hung. With 40 or 400 `cat`, the room went to 0 within a second and a 3 MiB neighbour stopped.

| Option | Verdict |
|---|---|
| A larger reserve | No size holds every process's next write |
| Replicas refuse entries | The purge's record would wait behind them |
| Hold a large batch in memory until there is room | Every checkpoint would have to count such batches |
| **Drop it, as after a pre-emption, and commit by a checkpoint** | Chosen. Blobs could already wait |

That ended the jams, but the room still went to 0: 32 shards each let a blob of 4 MiB go in the same period. A limit for each shard
would make one busy shard slow, so the turns are the node's. With the rule for a tight room, the neighbour went on beside 40 and 400 floods of
output. Beside 30 that fill `/tmp` it still stopped, since each of those then holds no more than it does. Letting a checkpoint in a
tight room store only as much as its process held before changed nothing there.

## Room for steady processes

Thirty floods of `/tmp` took the room down to 3 MiB, and a neighbour of 15 MiB that did not grow was the first to be held. Size is the wrong measure, and growth
the right one. But a new process is all growth, so weighing growth alone would hold a new Python program beside a single flood (`bugs/floods-stop-a-neighbour.md`).
So there are two rules. The old one stays for growth, and now stops at a headroom. A process that does not grow may use that.

The neighbour prints ten lines a second and rewrites 3 MiB. These are its lines in 6 s once 30 floods were held, of about 58, on a busy machine with disks of 128 MiB:

| Version | Lines | What was wrong |
|---|---|---|
| A headroom of an eighth, and growth measured in stored bytes | 0, in 4 runs of 4 | We took its size for constant. Dead pages swing it between 15 and 23 MiB, and the swing counted as growth |
| Growth measured in live bytes | 0 to 18, in 3 runs | Its checkpoint of 4 MiB had to fit twice, and it was held while that waited for the last one's space |
| A headroom of a sixth, a checkpoint that fits with a quarter to spare, and a steady program that runs on while it waits | 56 to 58, in 4 runs of 4 | |

The three changes of the last row were made together. Those runs had floods of 10 MiB/s and of 500 KiB/s, and one had 100 of them.
A larger headroom would cost newcomers: beside one flood there is room for one of about 18 MiB on these disks, by arithmetic, where there was 24.
A reservation for each process, summed over the node, was not built. Other nodes' processes write to the same disk, so the sum would need a new message between nodes.

### What still took the headroom

With eight runs at once on a busy machine, the neighbour was held beside 2 MiB of room in 3 runs of 40. It needs 5, and the headroom is 17.
We suspected that day's changes to checkpoints, but the disks ran as low at fd159184. A trace of each blob showed four causes:

| Cause | Seen | Now |
|---|---|---|
| Waits for room looked like congestion, which makes checkpoints frugal: they leave dead pages to save writes | The neighbour held 31 MiB, of which 15 were live | None is frugal in a tight room |
| A few live pages kept a blob of 4 MiB | It still held 20 MiB | Such a blob is emptied, which stores a sixteenth of it again at most |
| Each flood could pass its reservation by a sixteenth of the room | Five or six steps of about 1 MiB | A step that is large for the process itself is growth |
| Nodes let growth through on the same news, whenever the neighbour's last checkpoint was freed | 7 MiB at once, with 4 above the headroom | Growth leaves room for three more blobs of its size |

The first fix alone, and the first three, left the disks about as full, since the floods took what those freed. The fourth was not tried alone.
With all four, 17 to 23 MiB were free in 14 runs once the neighbour was paused, where the failed runs had 7.
The cost is that growth stops up to 12 MiB sooner. The last two rules spare a process's first checkpoint under each owner.

## The reserve

A level of free space that blobs respect is no use once another program has filled the disk, so the space is held in a file.
It is released only after a write has failed, in the thread that then retries. The simulator found that the file's length must be synced: after a power
cut the reserve was gone, and the node could not start. Files of the log shrink with a small disk, so that its reserve holds eight.

A server could have kept waiting calls in memory. It refuses their connection instead, which bounds its memory, and gives the client a
reason to show. The price is that a consumer on the same node as a waiting producer is served once for each reconnection.

## Erasure

Clearing everything as it dies would about double a node's writes. A key for each process, destroyed at its purge, would
put a cipher on the path of every call, and the key would itself need erasing. So erasure is asked for, and costs one rewrite of the
node's logs, in batches of about 1 MiB. The mark travels with the log's base, since an away replica never sees the purge's record.

**Two hundred floods at once** still take all of a small disk now and then, and a neighbour then waits until a command frees it. We first blamed
their memory, but disks of 256 MiB did worse than ones of 128: the neighbour ran in 1 try of 6. Each flood could add 1/128 of a tight room, and there were 200. With a
share for all of them it ran in 4 of 5, and in 3 of 5 on 128 MiB. The room falls from 220 to 33 MiB in 1.2 s, before it counts as tight, and the last of them have
yet to start. So the test asks a neighbour to run beside 40, and asks of 200 only that they can be purged.
