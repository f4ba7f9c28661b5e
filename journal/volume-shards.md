# Giving each server's volume a shard

## Problem

A server's start asks every shard how far the server had got. So one shard without a quorum stops every server: by the real
placement at 300 nodes, the chance is 54% with five machines dark. A server's data is also on one disk, so a lost rack stalls nine
programs in ten, and loses confirmed writes if its disks are gone.

## Options

What each adds to a write at the reference load. These are estimates from packet and sync counts, not measurements.

| Option | Packets | Syncs | Bytes | Verdict |
|---|--:|--:|--:|---|
| The server logs its batches to a shard, in the node's rounds | 0.4, and 2 local | -0.7 | 3 KiB | Chosen for **replicated** volumes |
| It logs only its position there | 0.4, or 2.4 if remote | 0.3 | 150 | Chosen for **pinned** volumes: host folders and external databases |
| A store in each server host | 1.7 | 0.3 | 3 KiB | A second store to operate |
| A mirror, with fences | 2 | 1 | 1 KiB | An old mirror still needs every shard to be asked |
| Asking only a server's callers | 0 | 0 | 0 | One dead shard still stalls about 96% of programs |
| Five replicas, some with only the log | 0.6 | -0.7 | 4 KiB | A proof still needs four running |

For two lost racks, a shard names two [**spares**](spares.md), and a quorum is three members, or two and both spares.

## What the models changed

We wrote `models/pinned_volume.pml`, `failover.pml`, `copies.pml` and `shard_log/spares.pml` before any code, with a switch for each rule.
The first design lacked the rules below, or had them wrong. Each has a counterexample: `models/check.py --trail '*without_RULE'`.

| Rule | Without it |
|---|---|
| `spare_keeps_head` | The design let a spare drop its entries once three members had them. But a member can vote with an empty log, take the entry afterwards, and be one of those three. Its old vote, another member's and both emptied spares then elect an owner without a committed entry. No disk fails. A spare now drops entries as a trim does, and votes with its head |
| `spool_stands_in` | The design trimmed once a quorum had the records, two in copies and one in a spool. A member that is merely slow then leaves two current copies, so two lost racks lose data. A spool now counts only for a lost disk, or while a member is away. We did not foresee this one: the search of two records and two losses found it |
| `whole_at_mark` | The design called a new copy whole once it had passed its source. The source may be late itself, so a trim that counted the lost disk's old report leaves the repaired copy behind. It must flush all that was committed when its fetch ended |
| `meet_the_spool` | A late source's snapshot ends before the spool begins, and the records between are missing |
| `fetch_one_boot`, `mark_seeding` | New rows beside old files pass for a whole copy, after the source returns on an old disk, or after a power cut in a reseeding |
| `end_with_ballot` | A node loses the shard and is elected again. Its server still has a record in memory that the log has dropped, and builds on it |
| `start_after_tail` | A server restarts under the same owner while its last record is uncommitted. The record then commits, and the new server lacks it |
| `check_against_tail` | A copy is compared with the committed position while the original's next one is on its way. Both commit |
| `start_logs_position` | A folder has a synced write whose position was never logged. After a restart a read shows it, and a copy without it is still admitted |
| `refuse_earlier_leases`, `wait_per_owner` | The owner must refuse an earlier incarnation's confirmations as it does its records. Each new owner makes the successor wait afresh, since a change of owner can drop the start and give the original its lease again |
| `retirement_waits` | A retired volume answers reads for one more lease after the command has reported |

Two things that the models allow and the design did not use:

- A replicated volume's successor may count its wait from the election, so it overlaps with applying the tail and starting the server.
  A restart under the same owner needs no wait.
- An old disk with a late copy needs no rule of its own, so long as it counts as repaired only once it has caught up.

By reading, not by a search: `flush_after_commit` must cover an owned volume's files as well as its rows, since the kernel may write a page
back at any time. And a record's file edits must be absolute, with no append or copy, because a replay may meet files that are ahead of it.

## Wrong guesses

- `check_against_tail` first passed its search without the rule. The model committed the owner's whole log in one step, so the original
  never heard of its write. A commit of a prefix brought the counterexample. A rule that survives its removal may mean a weak model.
- `two_copies` also survived, at four members and two records. It takes three records there, or three members.
- Six replicas with one old disk passed 33 million states without ending. Gathering only least quorums and least proofs, and failing either
  a member or a spare, brought that to 8.8 and 4.9 million.

## Pinned volumes

`src/volumes` has the shards, the positions, the lease and retirement. Choices made on the way:

| Question | Chosen | Rejected |
|---|---|---|
| Who waits out the old lease | The owner delays its answer until the last lease that it gave, or its election, is 250 ms old. A server that was down that long starts at once | The server always waits 250 ms after its commit |
| How a server finds a new owner | A link to each of the four members, on which the new owner announces itself. That is 27 links a node at full size | Redialling after a silence, which adds a second detection to each failover. Asking the name service, for which a write would then wait |
| What a batch does while its position is logged | Its replies are held, and the next batch runs | Waiting, which would add a commit to each of a storage edit's batches |
| When a reply's lease is judged | At the time when the reply was made | When it is sent. A commit of over 250 ms would then never let a reply leave |
| How many shards | One for every eight of processes. That count can never change, so there is no setting, and an upgraded site needs no agreement | `volume_shards` in site.toml, which every hand-written file would need, and any edit could change |
| Who checks a start first | A names replica, and then the shard. Both are dialled at once | The shard first, as first built. A copy that only the name service can tell, after an accepted loss or release 0.1.0, was then logged, and barred the right folder for good |
| A logged copy that dies before its admission | It has replaced its original | Letting the claim lapse. On paper, two arbiters could each pick another folder, and condemn both |
| When running time stands still | After 250 ms in which no held reply left, while its caller is connected | Whenever a reply is held. A slow shard under load would keep a dead holder's lease for ever |
| Finding a shard that has moved | The server remembers its members in a file | A search at each start, which dials a quarter of a grown site's nodes for each server |
| After an accepted loss | Servers go on, checked by the name service alone | A rebind of each, which makes every handle stale though the servers' disks are whole |

`tests/volumes` ran 150 seeds of a copy beside its original amid faults with no wrong reply, and catches
a server that reads without a lease, and one that replies before the commit.

With them on, the census, the witnesses, the nodes' fences, `last-run`, restart orders, the commands' position saver and the positions in the
processes' logs all went. Two things were given up. A server no longer restarts while two of its four nodes are down, and a command cannot read while they are.

## Dark machines

`DarkMachines.*` in `tests/coordinator` works this out from the real placement: 300 machines, 2,000 draws of five dark, and 20 servers a program.

| Servers | Mean share of programs that go on | Median | Worst |
|---|--:|--:|--:|
| Replicated | 97.4% | 100% | 70.9% |
| Pinned, of which those on the dark machines are gone too | 70.5% | 71.4% | 50.4% |

One restart in four stops a volume shard. At first a volume shard's fourth member was chosen as any successor is, which adds three fatal pairs of machines for each.
On 20 machines with two dark that shared a shard, that stopped one server of ten, and with it 144 of 160 processes. A volume shard now swaps members with the shard
of its home whose members are most nearly partners already, and that run passes. It makes such pairs rarer, and does not remove them.

## The import

| Option | Verdict |
|---|---|
| Each new shard's owner asks every node | Nodes times nodes connections, and a shard that exists but must not yet judge |
| The coordinator gathers, and the positions are part of the shard's creation | Chosen. One write to etcd decides it, so there is no state in between |
| Keeping the positions in the logs until then | All the code that summarises them would stay. A node saves them in a file instead, before its first trim |
| Marking imported folders | Not built. It would refuse sound folders after an accepted loss |

The design waited for every unretired node. A site that lists lost machines would never have been upgraded, so only the shards' members are awaited.

## How long a position waits for company

The first three columns are simulated (`site_bench`, scale `box`, one run each). The last is measured on a busy machine with one node and its disk in memory: the median append of a serial writer, in two runs.

| Patience | p50, ms | p99, ms | Cores of a host | A lone append, µs |
|---|--:|--:|--:|--:|
| 0 | 5.8 | 10.8 | 0.92 | |
| **150 µs** | 5.8 | 10.8 | 0.91 | 821, 813 |
| 500 µs, the first guess | 6.1 | 11.3 | 0.91 | 1,289, 1,376 |
| 3 ms | 7.8 | 12.8 | 0.84 | |

At 500 µs one serial caller made its node look busy, and waited for itself. Peak load was not measured.

## The restart

Simulated by `site_bench` with two cores a host and pinned servers, one run each. It charges real code by a busy machine's CPU time, and its handshakes at the old cost.

| Nodes | Last server admitted, s | All back, s | A node's loop, core-s | A node sends, MiB | A names replica's loop, core-s |
|---|--:|--:|--:|--:|--:|
| 300 | 0.71 | 2.46 | 1.12 | 2.3 | 0.31 |
| 300, names launched 5 s late | 5.95 | 9.18 | 3.31 | 16.0 | 0.55 |
| 1,000 | 1.60 | 4.56 | 2.35 | 15.8 | 2.10 |

With names late, the calls that were offered meanwhile are included. Each node still hears each waiting server's beacon once a second from each of its 18 neighbours, which was not changed.
By counting, not by measuring, those beacons are most of what a node sends at 1,000 nodes. They and the table of names, 144 MiB from one replica, still grow as nodes times servers.
A node could drop the signals of a start that its table lists, but a node whose replica lags would then time calls out falsely.

In the lab, on ten machines, restarts with three machines 30 s late, and with the names replicas 20 s late, each had no false timeout.

A part's start looked for the folder of each of the site's parts. Listing the parent once took a server's `stat` calls at 300 nodes from 2,660 to 40.
Its CPU time, 27 to 29 ms on a busy machine, did not change measurably.

## Not searched

Accepting a loss, and a change of members during a seeding. Progress is not checked either.
