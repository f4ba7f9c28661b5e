# Slow disks and crowded hosts

**Problem.** On 30 hosts, three of four runs at `sixty` broke P3, with checkpoints up to 35 s old on a slow host. With five
machines on one device throttled to 130 MiB/s, checkpoints were 155 s old, p99 was 12.8 s, and leases were lost.
[The design](../docs/design/overload.md) has what we built. Unless it says otherwise, each figure here is one run of five
machines with 665 processes, on a host that other work kept busy.

## What we measured

Unthrottled, the five wrote 136 MiB/s of blobs and 21 of log, and their servers 82. So at 130, calls alone take three quarters
of the device, and no design could keep the interval. The causes of the collapse were these:

- **Every checkpoint was copied when due,** and then waited in memory: 3 MiB a process.
- **The bound on puts leaked.** One that took a second stopped counting, so a slow disk got more, not less.
- **A slow push was also offered,** and so fetched as well. Fetches were urgent, and went before the node's own checkpoints.
- **A put gave up on its slowest replica after 200 ms,** a different one each time. By our reading, two logs of a shard were
  then held at two different blobs, and calls waited for both.
- **Blobs took the throttle's whole allowance** in each of its periods of 100 ms, and a call needs several syncs in a row.

## Keeping the log quick

| Option | Result |
|---|---|
| A rate for blobs that backs off until no sync is late | Not built. By the figures above it leaves blobs 30 MiB/s, and ages under 30 s need about 40. A noisy host would also drive it to its floor |
| I/O priorities | Not built. A throttle or a cloud disk does not look at them |
| Rest for as long as the log was held up (chosen) | p99 100 to 110 ms. Calls batch in the stalls, so the servers and the log took 70 MiB/s, and blobs got 72 to 81 |

The first version compared a sync with the quickest of late. On real hosts, one of them with three cores for two nodes, it ran well for
90 s, and then that host's ages climbed to 23 s and p99 was 485 ms. We suspected a wait for the CPU that was taken for a slow disk, and a
writer that waits for a CPU after every 256 KiB. We changed both at once, so we do not know which it was: a sync is now compared with those
that met no batch, and the writers share the loop's priority. The same host then kept ages of 5 s while 92 to 97% busy.

## Who sets the pace

Leaving a slow replica behind keeps checkpoints quick, but calls stop if another replica is then lost. We wanted to drop only one that is
much slower than the rest, and could not tell that from its delay: with a bounded amount under way, all of it queues at the slowest, however
slight the difference. So a put waits for all, up to a fixed time.

## Sharing

| Version | 665 processes started in | Oldest checkpoint, with the start | p99 of ages after it |
|---|--:|--:|--:|
| Windows of what was finished lately, and first checkpoints in the same queues | 165 s | 40 s | 15.9 s |
| The same, multiplied by lateness, and fewer starts at once | over 180 s | | |
| Windows with a constant added | 172 s, over 180 s | 30 s | 16.6 s |
| The same, with waiting starts counted as lateness | about 135 s, 144 s | | 15.6 s, 18.7 s |
| First checkpoints in a lane of their own | 133 s, 149 s | 32 s, 32 s | 16.8 s, 15.4 s |
| The same, with smaller windows and a weight that doubles (chosen) | 139 s, 152 s | 28 s, 32 s | 15.4 s, 15.0 s |

- **A window of what was finished keeps whatever share it has.** One node stored 27 MiB/s while three others had 1 to 5. Adding a
  constant makes equal shares the fixed point, as in TCP Vegas.
- **One queue for starts and periodic checkpoints** looked fine here, and was not on real hosts. Blobs of 3 KiB waited over 2 s behind
  first checkpoints, and ages reached 11 s while the fleet started. With a lane for those they stayed at 5 to 6 s.
- **Tidying that was put off came back all at once,** and took ages to 8 s after the start was over. It now returns over 20 s.
- **Halving batches** made a disk with 600 ms of latency several times slower still, which an old test caught.

## The result on a slow disk

| MiB/s | Seeds | Broken | Start, s | p99 of calls, ms | p99 of ages, s |
|--:|---|---|--:|--:|--:|
| 130 | 9311, 9312, 9315 | ages | 141, 148, 131 | 115, 115, 114 | 16.3, 14.9, 13.9 |
| 130, with no claim on the CPUs of a host at a load of over 150 | 9311, 9312, 9313 | ages | 147, 149, 145 | 612, 734, 503 | 16.3, 16.0, 16.0 |
| 130, at `bd8471e`, on another machine that ran nothing else but shared its host | 23402, 5273, 17366 | ages | 147, 139, 150 | 139, 99, 100 | 16.1, 17.0, 19.6 |
| 80, once the fleet had started | 9314 | ages | | 467 | 42 |
| 80 | 9316 | no verdict | 470 of 665 in the lab's 180 | | |

A process then costs 1.0 to 1.1 MiB at 130 and 1.8 at 80, against 0.6 on a quick disk. We take that for its longer log.

## Beside 0.1.0

`site-restart` at `small`, in turn, on a virtual machine of 32 cores whose host was crowded: its CPUs waited 500 to 1,800 s in
each run. So these show how each copes with that, and not its speed.

| | Seeds | Checker | CPU for each call, µs | p99 of calls, ms | Resumed, s |
|---|---|---|--:|--:|--:|
| 0.1.0 | 30632, 19511, 4587 | **P3**, **P3**, passed | 1,426, 1,535, 1,091 | 3,604, 168, 84 | never, never, never |
| `bd8471e` | 23402, 5273, 17366 | passed, passed, passed | 1,516, 1,361, 1,219 | 72, 98, 73 | never, 35, never |

## At `sixty`

Thirty hosts of four cores, with real power cuts. These are all the runs that we made, with one line of logging added to the nodes.

| Scenario, seed | Checker | Start, s | Back, s | p50, p99, ms | Oldest checkpoint on any node, s |
|---|---|--:|--:|--:|--:|
| `site-restart`, 8101 | passed | 31 | 4.62 | 17, 75 | 9.4, while the fleet started |
| `rack-loss`, 8102 | passed | 36 | 2.81 | 18, 85 | 9.9, 8 s after the rack's return |
| `steady`, 8103 | passed | 28 | | 17, 72 | 7.4, while the fleet started |

The tail of the calls is what it was, and neither run with a fault has a time to resume.
