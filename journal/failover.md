# Running a replicated server on its shard's owner

## Problem

[The design](volume-shards.md) said what a replicated volume's shard must guarantee, and [the copies](copies.md) say how a record is applied. Left open were how members
learn of commits and of each other's copies, who runs the server, and how long a successor waits. With pinned servers, a rack's loss stalled nine programs in ten.

## Options

None of the rejected ones was built. They were set aside by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| How the owner learns of the copies | A note in the store's own reports. It is void when a session or a boot is, and every member sees all notes, so each finds its sources and its odd digest alone | Links of its own from the owner, which need heartbeats and a second notion of who is in touch |
| When copies flush | At each summary that the owner appends. So all flush at the same records, and a trim needs no further round | Timers on each member, after which the owner trims to the least of four unrelated places |
| How a seeded copy learns "what was committed when its fetch ended" | It puts a nonce in its note, and the owner's next summary repeats that | A question to the owner, with its own retries across elections |
| How a server reaches its owner | A link to the node's port, with a ticket that serves once. The simulator runs it unchanged | A socket pair, which saves loopback TCP and TLS. Not measured |
| What a server reads at its start | Its node's last good text of site.toml, on standard input, and its node's own executable | The files, which an edit or an upgrade may have changed at the worst moment |
| Which timeouts a failover excuses | A due call pings its server, and waits up to 3 s for it or its successor | A signal from the new owner, which comes 550 ms late. Never timing out, which hides a shard without a quorum |

## The wait for the old lease

The design waited 250 ms from the election. But after a silence of 550 ms, the old leases have long ended. The new owner cannot tell that from its own silence, since the old one
may have kept a quorum without it. So each vote now says for how long its replica had heard no owner. A planned move has no silence, and there the old owner logs that its servers are dead.

| New rule in `models/failover.pml` | Without it |
|---|---|
| `wait_for_voters` | The candidate was cut off, and its voter had just confirmed a lease |
| `rest_ends_server` | The old server reads on after the heir's write |
| `rest_after_wait` | An owner rests at once, and passes on a wait that it never served |
| `rest_is_latest` | An old rest excuses the wait for a later owner |

In the simulator a volume's pause is under 675 ms after a power cut and under 125 ms in a hand-over. With the old rule each would be 250 ms longer. A restarted site still waits until
250 ms after its voters' starts, since none knows when its last run ended. Processes take longer than that to resume.

## What failed

- **Back-pressure deadlocked.** The owner held a server's records until the log was trimmed. A server flushes only once all its records are committed, and with one member away each trim needs that flush.
  400 seeds of random faults passed, because they asked for progress only after every node was back. It showed on a running site, in a test of full disks. Records now pass while a trim waits for their server,
  and each seed ends with heavy writes and one node off.
- **A full disk silenced a storage server.** A large record waited for room for its blob, and the removal that would have made room waited behind it. The server's own disk still had space, so it refused nothing.
  The owner now tells it when the quorum's room is short, and logs such a record without a blob.
- "Wait for the rest up to 16 MiB" would reseed a healthy member whenever 16 MiB pass before its flush. A `put` of 400 MiB took 3.5 s on disks in memory, so that is 140 ms. Hence the 5 s of patience.
- The random faults did not catch a standby that applies an unmatched tail. The new owner's first entry cuts that tail in the same turn as its commit arrives. Only a member that takes no entries, for a full disk, shows it.

## Seen on running sites

These ran on a machine with a load of 50 to 110 on 32 cores, once each unless it says otherwise. They are no benchmarks.

| Run | Result |
|---|---|
| Four nodes; the ledger and its node freeze | The next transfer took 0.60 s |
| Ten racks, 40 servers and 200 processes that call every 200 ms; one rack is cut for good | The longest gap of any process was 1.1 s. Of 64,464 effects none was lost or repeated. All copies were rebuilt within 90 s |
| A drain of an idle storage server's node | 21 ms from the old owner's resignation to the new server's registration |

[Rehearsals](rehearsals.md) has the lab's times to full service.
