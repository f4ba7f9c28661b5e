# Where a restart's time goes

## Problem

A restart at `box` was back in 2.0 s, no sooner than under 0.3.1. On 150 hosts, elections ended 1.6 s after the launch at the median, servers started after 2.4 s (p90 4.2 s), and 37% of the processes ran after 4.5 s.

## Method

`perf` sampled the whole machine while the lab restarted four machines, each with 100 processes and 6.7 servers, on disks in memory. The host's load was 30 to 120, so trust CPU time and counts, not wall times.
Profiling only the lab's descendants (`perf record -- COMMAND`) adds its own cost to every spawn. Each figure is one run, and the same row differs by about a tenth between runs. **Nothing here was run at `box`,** and only the last table is from separate hosts.

## The account

These are core-ms for one machine of 100 processes, from the launch until all were ready, at `7a51fe77`. Live work after the barrier is left out.

| Stage | Core-ms | What it is |
|---|--:|---|
| Programs' own code | 630 | About 560 are bursts that they redo. Only younger checkpoints can cut that |
| Their stops in the replay | 200, and 150 in the loop | Context switches, faults, the stub, and the lab's trace |
| Restores | 410 | 100 fill pages, 50 decompress and check, 25 read, about 90 spawn, 40 fault in and move buffers. No other item has over 3 |
| Lazy mappings of the program's file | 60 in the pager, and about 50 elsewhere | The lab's planner has 4.7 MB with its symbols, and so counted as a large library |
| The node's start | 120 | 28 MB of log. No function has over 4 |
| Servers' copies | 100 | 14,000 reads, most of 1 KiB |
| `up`, names and the coordinator; etcd | 55; 90 for each member | With the `site.toml` of 300 machines, `up` alone takes 50 |

The machine read 172 MB, of which restores took 125, or 1.25 MB for a working set of 0.72. A restore fills its pages one or two at a time, but four fifths of those calls' time is Linux allocating and mapping the pages.
**So no single change of the restoring side can gain more than a few percent of the CPU.** The larger faults were in the order of the work, and showed only with a real disk or many nodes.

## Servers waited behind the restores' reads

Eight restore threads each had 1.25 MB at the disk. Opening a copy took hundreds of reads in turn, and each waited behind all that. So servers started only once the restores had ended.
The lab's `slow_disk`, at 60 MiB/s and 1 ms, shows it on one machine with 75 processes a node:

| Seconds after the launch | Before | After |
|---|--:|--:|
| Elections: median; last | 0.96; 1.08 | 0.59; 0.63 |
| Servers run: median; last | 2.47; 3.52 | 1.51; 2.45 |
| All processes ready | 2.7 | 2.9 |
| MB read to open the servers' copies | 7 | 12 |

Two changes did that, and were not timed apart. Batched reads kept about 1 MiB at the device (`io/read_ring.cc`). A copy asks for its small files and for the blocks that its records edit all at once (`kit/sqlite/read_ahead.h`).
Back needs both the processes and the servers, so it fell from at least 3.5 s to about 2.9. The cost is the extra bytes, which standbys pay too. The last servers are storage servers, probably in the sync of their objects.

With 1 MiB, only two restores can read at once, and on full cores each also waits to be woken. By arithmetic that could hold a node to 150 MB/s, so the limit is now 2 MiB, in batches of 1 MiB.
Two pairs of runs in turn, at a load of up to 300, gave these. The later build (`fb8e2a87`) has that day's other changes too.

| Seconds after the launch | `7a51fe77` | `fb8e2a87` |
|---|--:|--:|
| Servers run: median; last | 2.37; 3.18 and 2.33; 3.50 | 1.80; 2.70 and 2.27; 2.79 |
| All processes ready | 3.2 and 3.4 | 2.9 and 2.8 |

**Wrong guess.** Opening a node's own copies before the election gains nothing, since a restarted replica knows of no committed record until it has an owner.

## Other changes

| Change | Gain | Cost |
|---|---|---|
| A library is read whole once its restores number one for each 256 KiB of it | The pager fell from 61 core-ms to 22, and the restores from 380 to 356 | The first restores still map it lazily. The node then holds the whole file, which is under 32 MiB |
| A stub is started without a copy of the node's descriptors (`guest/host/spawn.h`) | The child's time before its `exec` fell from 25 core-ms to 18 with four nodes. Closing descriptors was about 50 core-ms a node in the profile of 300 | 19 descriptors for each node |
| A node relies on a names replica that answers, though etcd is not back | See below | In its first 10 s, a node with no etcd borrows only single names |
| One hello for each trunk before the first calls, and not one for each server | By arithmetic, up to 2,300 packets fewer for each of 300 nodes | A first call carries the hello |
| The servers of one process use the same two names replicas, and report at the same instants | By arithmetic, 2 trunks for 7, and a seventh of the packets at each replica | |
| `up --machine` asks a sample of 16 nodes first, and the rest only if most of those own shards | While a site is down it dials about 20 nodes, and not all. The lab restarts with `--no-wait`, which asks none | One more round on a running site of over 32 nodes |
| The barrier holds for up to 6 s while replays keep ending, and not for 2 | Not measured. At full size the median node needed over 4 s, so live work took most of its cores from about the third | A process on a slow node may wait that much longer, while its leases run |

## Dials

With 40 nodes on six cores and `--carriers`, a node dialled 95 trunks where it needs 41, borrowed nine whole tables, and tried relays. A replica is complete only once it has read etcd, which takes over a second after a restart.
Until then nodes took it for no replica at all, and so dialled every server's old address.

With that and the other changes, `tools/benchmark/restart.py` on 40 nodes and eight shared cores passed twice. A node made 93 and 81 dials, where the mark is 110 and the logged runs had made about 150.
It was back in 3.2 and 2.7 s, with 4 and 2 silences where the mark is 0.

Both ends of a pair of nodes still dial, since that is how each checks the other's address. That is about 25 of a node's 350 handshakes at full size.

## Handshakes

On separate hosts a handshake took about 0.5 ms at each end, so 400 core-ms a node. These are µs for both ends in memory, four runs of 400 each, in turn on a busy machine.

| Library and settings | µs |
|---|--:|
| OpenSSL 3.0 as it is used | 280 to 490 |
| With one signature scheme, no extensions of TLS 1.2, and kept buffers | 405 to 455, against 303 to 466 beside it |
| With P-256 for X25519 | 405 to 625 |
| GnuTLS 3.7, X25519 | 210 to 340 |

So no setting helps. GnuTLS saves about 30%, or 130 core-ms a node at 300 nodes and nothing at `box`. It was not taken: Debian has no static build of all that it needs, so every part and command would load nine more libraries.

## The first start

No process of 40,000 started for the first 12 s of `run`. It asked for each, which took 3 s, and got the answer that the node lacked the program. It then made 300 copies of the program in memory, in 3 s, and sent them in 3 more.
It now stops asking a shard once that has given this answer, and keeps 128 MiB of an upload in flight. That should save about 5 s, and was not timed alone.
The rest is bound by CPU and by the bytes of first checkpoints. The tail is nodes that cannot carry their share, where [admission](starting-a-fleet.md) rightly holds starts back.

## At full size

These are one run each on 150 hosts. The later build has many other changes too, and its hosts lost more time to other tenants. Times are from the nodes' launch.

| | `7a51fe77` | `d9a4f700` |
|---|--:|--:|
| Elections: median; p90, s | 1.45; 2.7 | 1.1; 1.9 |
| Servers run: median; p90, s | 2.25; 4.0 | 1.5; 2.3 |
| Processes running at 4.5; 6.5; 8.5 s, % | 37; 62; 76 | 50; 81; 92 |
| The median host's dials in the restart | 1,240 | 1,200 |
| The first start, s | 195 | 62 |

**The dials did not fall,** so dead addresses were not their cause there. Over half come in the first second, before any server runs. They were answered, so they are not the mesh's refused dials, which was the first guess. [The lab had dropped the site's ID](bugs/the-lab-dropped-the-sites-id-at-a-real-cut.md), so each node asked every other for it.

## Not built

- **Kept starts in a replay** would save about a quarter of its stops. The log does not say whether the live run kept a start, and the clock's readings are logged differently in the two cases.
- **Reading only a blob's live pieces.** On the virtual hosts a request costs as much as 7 KB, so by arithmetic the 50 further requests eat the gain.
- **Filling pages in address order from one buffer.** It saves system calls worth about 15 core-ms, and costs a copy of about 10.
