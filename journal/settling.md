# Why latency did not settle after a rack's loss

## Problem

At `box`, processes and servers were back 0.7 s after a rack's loss, but [p99 latency settled](runs/box-0.3.0.md) after 68 s or never. We blamed repair and balancing.
That guess was mostly wrong: repair begins only after 60 s, so 30 good seconds before it would have stopped the clock.

## Evidence

Three runs of `b5af3a86` at `box`, on 32 cores that ran nothing else, with disks in memory. The figures are calls of over 50 ms in each second, of 13,300, from `slow-calls.tsv`.

| Scenario, seed | The 10 s before the cut | 4 to 50 s after it | Later | CPU time that the host withheld |
|---|--:|--:|---|--:|
| `rack-gone`, 13135 | up to 388 | bursts of up to 4,329 | up to 9,898 as repair began | 34 s |
| `rack-gone`, 914 | up to 2 | bursts of up to 825 | up to 10,217 as repair began | 33 s |
| `two-racks`, 4760 | 0 | bursts of up to 772 | up to 43, from 8 s after the racks' return until the last hand-backs | 2 s |

The second before the cut is left out, since its calls met the cut. The cores were about 75% busy before and after it, and 90% during repair.
The bursts came about every 6 s, mostly on the same few machines, and ended when the lost members returned.

We then logged each rewrite of the write-ahead log, with 665 processes on five machines. Before the cut none was over 0.4 MiB. After it, many had 7 to 16 MiB, and the large bursts came in the same seconds.

## Causes and changes

**1. Rewrites of volume logs.** A volume shard keeps up to 16 MiB of log for an absent member. That pins old files of the write-ahead log, which freed them by writing the whole log again, in one batch.
Every commit of the node waited, and the shard's three remaining members all did so at about the same time.

Such a log may now pin 32 times its size, up to 384 MiB or a sixteenth of the free disk. Other rewrites stop at about 1 MiB a batch, and a batch removes two files instead of eight.
These are one run each of the five machines, with one seed, beside other load. No repair had begun by 60 s, so they show this change alone.

| | Rewritten in the whole run, in logs of over 200 kB | Rewrites of over 1 MiB | Slow calls from 2 to 60 s | Settled |
|---|--:|--:|--:|---|
| Before | 568 MiB | 58 | 5,988 | no |
| After | 10 MiB | 0 | 738 | no |

We did not find whether the remaining slow calls came from the other load. The cost is disk space, and more for a node to read if it restarts while a member is away. That was not timed.

| Not built | Why |
|---|---|
| Keep less log for an absent member | A reboot would more often need a seeding of whole volumes |
| Rewrite a log in pieces | It changes the format, and still writes all the bytes |

**2. A second move of every process.** A newcomer took the lost member's place in the list, so it became the shard's home, and the shard was handed to it. That was 266 further moves in each run, with pauses of up to 390 ms.
The lab counts a move of over 1 s as time down. One overloaded run was so "back" after 70 s, when a shard was handed over during repair. We take the [71 s after two racks](spares.md#measured) for the same.
Now the present owner becomes the home, and balancing waits for repairs, for 5 minutes at most.

**3. All repairs began in the same second.** The coordinator now begins one for every 50 shards in a second, and at least four. A newcomer copies blobs at 32 MiB/s while its node's commits take 1 ms, and at 8 MiB/s once they take 2.5 ms.
So a busy site may take four times as long to regain its fourth replicas. A replica that a quorum waits for, a returning member and a shard on its spares are as quick as before.

Changes 2 and 3 were checked in the simulator, and not timed.

## Left as it is

- Seeding a volume's copy is not paced, and neither is a returning rack's catching up slowed. The return of two racks made calls slow for 8 s.
- A hand-back pauses its processes for about 100 ms.
