# Fewer disk requests and packets for a call

## The problem

At `box` a call cost 1,200 µs of CPU in nodes and servers. The first run at full size then showed that hosts pay as much again outside those.
A fit over its samples gave about 94 µs for each packet sent, bare acknowledgements included, and 3.5 ms for each MB written. A call took 8.2 packets, and standbys' threads took 4% of a host.

Profiles of the loop and the server host are flat, on real hosts too. In the loop, only `send` and the sleep in epoll have over 40 µs a call.

## How it was measured

Five machines ran 665 processes and 34 servers, with small heaps and with disks in memory. **The machine's 32 cores had a load of 75 to 160 from other work,** so trust counts, and not times.
Each figure is from one run. Requests were counted by thread and file, with `bpftrace`. For packets, 11 processes gave each trunk the 2.2 calls a second that it has at full size.

## Standbys put records off

A standby flushed at each summary. It now appends the records to a spool, and applies several MiB at once (`e19ba3d5`). Two labs ran side by side, with a first version whose spools held 4 MiB:

| A node's standbys, each second | Before | After |
|---|--:|--:|
| Block requests | 419 | 109 |
| Syncs | 67 | 19 |
| MB written | 5.6 | 4.3 |
| The file system's journal and write-back, for the whole node: requests; MB | 519; 2.9 | 361; 2.0 |

Spools now hold 8 MiB, and one flush applies them. In a later run of 90 s, standbys made 80 requests and 16 syncs a second, wrote 3.5 MB/s, and took 35 µs a call, not 61.
With that and the log's slots, a whole node of another pair wrote 20.4 MB/s in 670 requests, against 25.0 in 1,289. The two changes were not told apart.

**The aim of 3 to 4 MB/s for all copies is missed.** Each byte is written to the spool, to SQLite's log and to its main file. The primaries' 1.7 MB/s and 120 requests are unchanged.

| Option | Verdict |
|---|---|
| Trim the shard's log less often | Tried earlier: every member holds it in memory, and a restart reads it |
| A longer SQLite log | It saves only the main file's writes. A failover would have to index all of it |
| The primary flushes less often too | Not built. A restart would apply more before any server starts |
| Send the spool with each fetch | Seedings, backups and rebinds would each have to learn of it. The source applies it first instead |
| Stop spooling when the log is long, or a member is being seeded | Built, and taken out. That is when hosts are short, and a spool is quickest |

What it costs:

- A failover applies the spool, at about 20 ms for each MiB by the standbys' CPU time. The planned successor keeps 1 MiB at most, and begins when the owner goes quiet. Any other member may have 8 MiB.
  In one rack's loss, at a load of 300, seven servers ran 50 to 390 ms after the election. Spools that a server may need have since been applied ahead of programs.
  Three later pairs of `rack-loss` ran side by side, on 8 machines with 200 processes, 24 servers and disks in memory. Servers ran 11 to 41 ms after the election with spools, and 13 to 44 ms without.
  All processes were back after 0.50 to 0.67 s with spools, and 0.52 to 0.59 s without.
- A hand-over waits up to 1 s for the heir's spool, while the servers go on.
- Beginning a spool syncs its folder. The budget of a light load's first 6 s rose from 41 syncs of copies to 56 for that, since a ledger's flush had only one.
- Under load, copies' data is at different records. So if every copy's database is damaged, fewer of them can be combined. On a quiet volume they agree again within 6 s.

`models/copies.pml` has the rule. The simulations of hosting and of the whole commit path run with small spools.

## Packets

On a calm site with quiet trunks, a call took a request, a reply and a bare acknowledgement of the reply, and about a tenth more. A crowded site added these, which fed the crowding:

| Extra packets | Change | Gain |
|---|---|---|
| Each second, a node pinged every server with a call out. A ping, its answer and an acknowledgement are three packets | Only a call that is 0.5 s old is asked about (`780800a8`) | By arithmetic, up to 0.9 packets a call at that run's median of 330 ms |
| After 50 ms with no commit, a server told every waiting caller so | A replicated server tells them after 0.5 s. Its callers ask before they time out | By arithmetic, two packets for each write that waits between the two times. Answers were held for 146 ms on average |
| Linux acknowledges at once on a quiet connection | A link that sends after a pause asks it to delay | Measured: 0.78 bare acknowledgements for a request, not 0.86, and 0.74 with slow disks |

**The last acknowledgement cannot be removed from TCP.** Linux delays it for 40 ms at most on a quick network, and a trunk's next request comes after 450 ms.
A transport over datagrams with a long acknowledgement delay, such as QUIC, would save that packet, or 3% of a host. Relaying calls over fewer, busier links saves nothing by arithmetic, since it doubles the hops.

## The hop to the server host

The trunk between a node and its server host is now a pair of Unix sockets, with no TLS (`cbf2d526`). The estimate was 11 to 15 µs a call, and a handshake at each start.
In one profile, its sends took 14 µs a call at both ends together, where as many over TCP take about 28. **But in a pair of labs, which differed in other changes too, the host's CPU was 186 µs a call in both.**
Rings in shared memory were not built, since their further gain is no larger.

## Locks

Each system call looked through all of its process's file locks several times. That is now done only when they change. With 3,000 locks, a ledger's `balance` took 168 µs, not 444, and `umask` 66, not 234.
With one file open they took about 110 and 60. Neither depends on open files or handles, at 3,000 of each.

## Tried, and not kept

These were flipped inside one run, in nine rounds of 1.1 s, before the log had slots. Each cell is the median, for each call.

| | The node's loop, µs | Its runs on a core | The server host, µs | Programs, µs |
|---|--:|--:|--:|--:|
| Nothing | 505 | 3.1 | 174 | 549 |
| Code on huge pages | 509 | 2.9 | 186 | 544 |
| At least 0.5 ms between turns | 447 | 2.9 | 182 | 547 |
| 1 ms | 417 | 2.1 | 177 | 543 |
| 1 ms, in the node only | 410 | 2.1 | 167 | 532 |
| 2 ms | 391 | 1.4 | 158 | 541 |

A [nap](napping.md) saves a fifth of the loop here, and adds about half its length to each of a write's eight hops. So it could only be for full hosts. But those gather events already:
at full size a call had 4.3 sleeps, against 7.1 here. And a restart, in which every replayed system call would wait, is when hosts are fullest. The experiment was not committed.

Ordering functions was not tried, since huge pages for code gained nothing. Link-time optimisation would slow the link of every test program, and was not measured.

**Not found:** why the first second of load after a restart at `box` has more slow calls than under 0.3.1. On the crowded machine, slow calls followed the other work.
