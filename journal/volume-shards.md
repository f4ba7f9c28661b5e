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

For two lost racks, a shard names two **spares**, and a quorum is three members, or two and both spares.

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

## What is built: pinned volumes, switched off

`src/volumes` has the shards, the positions, the lease and retirement, for a new site with `volume_shards` in site.toml. Choices made on the way:

| Question | Chosen | Rejected |
|---|---|---|
| Who waits out the old lease | The owner delays its answer until the last lease that it gave, or its election, is 250 ms old. A server that was down that long starts at once | The server always waits 250 ms after its commit |
| How a server finds a new owner | A link to each of the four members, on which the new owner announces itself. That is 27 links a node at full size | Redialling after a silence, which adds a second detection to each failover. Asking the name service, for which a write would then wait |
| What a batch does while its position is logged | Its replies are held, and the next batch runs | Waiting, which would add a commit to each of a storage edit's batches |
| When a reply's lease is judged | At the time when the reply was made | When it is sent. A commit of over 250 ms would then never let a reply leave |
| After an accepted loss | Servers go on, checked by the name service alone | A rebind of each, which makes every handle stale though the servers' disks are whole |

On 20 machines in 10 racks, restarted with two dark that share a shard, 10 of 10 servers served and 159 of 160 processes went on. Without
volume shards no server starts. `tests/volumes` ran 150 seeds of a copy beside its original amid faults with no wrong reply, and catches
a server that reads without a lease, and one that replies before the commit.

Before it can be the default:

- An older site must be given the shards, and every bound name's position and fence must be imported. The census, the fences, `last-run` and
  the positions in the processes' logs can then go. Until then both are paid for.
- A server's running time must stand still while its replies wait for the shard, and those calls must not time out.
- The cost of a write, and the 500 µs that a position waits for company, have not been measured.
- At a site's restart each server waits 250 ms after its shard's election, and only then dials the name service.
- `tests/check` and the lab have not run with it.

A second reading of `src/volumes` and the `Outlet`, with no new runs, found no way to lose a write or to answer from a replaced server. With no shard, the `Outlet` makes the same calls to the `Front`
as the server did before, and holds nothing. With one, a held reply always has an open question that will free it, and a refusal or a retirement is answered only once the record that it rests on is committed.

## Not searched

Accepting a loss, the import of an older site's positions, a change of members during a seeding, and a disk fault during a promotion.
Progress is not checked either. An unproven spare must copy entries, not just take a head: a head that no disk holds would block every election.
