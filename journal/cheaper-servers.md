# Making a replicated server's side of a call cheaper

## The problem

A profile of 0.3.1, with five nodes loaded as at `box`, gave these for each call: 198 µs in the server hosts, 64 µs in the standbys' threads and about 20 µs in the node's loop.
Copies wrote 9.4 MB/s on each node, and their records another 3.2. A flush paused its server for 9 ms at the median and 77 at p99. A read waited for every record in flight.

The host's profile is flat: 38% is Linux, 18% is SQLite and its wrapper, and no function of ours has over 1%. It wakes once for each call, with cold caches.

## How it was measured

Two labs ran side by side on one seed, with 665 processes and 34 servers each, and with disks in memory. Each pair ran once, and the checker passed all four runs.
**The machine's 32 cores had a load of 75 to 200 from other work.** So trust counts and bytes. CPU times differ by about 3% between equal threads of a pair, and latencies can be compared only within a pair.
The counts of the simulation are exact. Its load is ledgers only.

## What each change gains

The first five were in one pair, against `1fe5871f`. They were not timed one by one, so each row has the counters that it moves most.

| Change | Gain | Cost |
|---|---|---|
| `cb1e987b`: the primary's flush syncs on another thread | A flush makes no sync between batches. The flushing thread sleeps 9 times a second, not 16, and takes 8.0 µs a call, not 10.8 | Up to 256 KiB of edits are written twice |
| `fa9495c2`: one read for a frame of SQLite's log, not four; objects are written back together; their folder is synced only if a name changed | Standbys take 55 µs a call, not 62, together with the next row | None. No fall in the devices' bytes showed |
| `2a7d555c`: members read a record in place | One copy and four allocations fewer, twice on each member | None. It is too small to show in the loop's time |
| `0c8879f8`: texts have numbers | In the simulation, 33.1 MB between machines, not 43.4, and 171 MB to the logs, not 186. In the lab, the log takes 5.5 MB/s, not 6.3, together with the next row | A table in each copy. Release 0.3.1 cannot read such records |
| `9ef56429`: a write logs only its part of a small file's piece | It also runs no query | A function in SQL |
| `6941990b`: a read passes records that it cannot have seen | A read's mean time at its server is 1.9 ms, not 5.2, in a pair of its own | A map of subjects. In the simulation's closed loop, servers wake 9% more often. In the lab they wake 1% more often |

In the first pair p50 was 19.3 ms against 22.5, and p99 104 against 115. The CPU for a call, all told, did not change beyond the noise.
Passing reads moved neither p50 nor p99 clearly, since two thirds of calls are writes, and both percentiles fall among them.

## The flush

| Option | Verdict |
|---|---|
| Always flush on a second connection | A storage server's queries keep a write transaction open, so the second connection cannot write |
| Keep the commit's frames in memory until the objects are synced | A reader in another process, such as a seeding's source, would find them in the log's index and not in its file |
| **Commit without a sync, and save the edits that are not synced with the rows** | Chosen. They go where the backlog of a full disk goes, which seeding, digests and backups already handle |
| Flush only the committed statements, so as never to wait for a commit | The open transaction would have to run again. A flush instead waits for a gap between records, for up to 16 batches |

What is left of the pause is CPU time: 1.5 ms for each step, on average. On the crowded machine a step took 3 to 6 ms at the median and 50 to 100 at p99, and nine tenths of that was a wait for a core.
Servers were paused for 0.5 to 0.9% of the time. A node's flushing threads ran or waited for a core for 56 ms a second, against 85 before. No calm machine or slow disk has been measured.
SQLite still syncs its log's header when it starts the log over, at about every third flush.

Pinned servers are unchanged.

## Reads

A service names a read's **subject**, and the subjects that a batch has changed. Ledgers do so for balances, and storage servers for reads of files. Any other read waits as before, but for a probe.
A read also waits if its process has an answer that waits, so that a handle's answers stay in order. It still needs a lease.
It could wait for only the last record that changed its subject. It waits for all of them, since that needs no second order among replies.

`models/failover.pml` has the rule. The joined simulation must catch a server that ignores subjects, and `tests/copies` one that remembers only the last record's.

## The copies' writes were not cut

The aim was 3 MB/s. A standby's flush dirties about 300 pages of 1 KiB. Each goes to SQLite's log, and then to the main file, where scattered pages cost 1.9 times their size in blocks.
The file system's journal takes 1.5 MB/s for the whole node, blobs included.

| Option | Numbers | Verdict |
|---|---|---|
| Standbys checkpoint at 4,000 pages, not 1,000 | In a pair, from 65 to 120 s: 37.2 MB/s at the devices for 39.4, 1,170 writes a second for 1,400, and 53 µs a call for 57 | Not kept. Each opening reads the whole log: by arithmetic 1.5 MB more for a failover of each volume, and 30 MB more for a node's restart. It is the best lever left, if standbys come to open well after a restart |
| Two standbys only spool records, and apply them every 30 s | Estimated: the spools' 1.2 MB/s cancel most of the 1.7 that is saved | Not built |
| Standbys keep their page caches | Estimated: 5 µs a call, for 45 KiB a process | Not built. Most of their reads were of frames' headers, and most of the rest are the checkpoint's |

Four databases that are flushed every 3 s seem to need 6 MB/s or more. To write less, followers must store bytes and not run SQL. [They now do so for a time](cheaper-calls.md).

## The hop was not cut

By the profile, a message between a host and its node costs about 25 µs at both ends together, and a call has 0.94 of them. These are estimates.

| Option | Saves, µs a call | Why it was not built |
|---|--:|---|
| A Unix socket without TLS | 11 | It is 1% of a call, for a second transport |
| Rings in shared memory | 16 | The same, and the node must distrust the rings |
| The same, with no doorbell if a round is due anyway | 25 | The group commit would have to poll the rings |
| The node sends the reply | 35 | Callers' links end in the host, so every node would need a second link to every other |

A server has no timer of its own. It sends each record at once, and only the node's group commit waits.
