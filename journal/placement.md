# Placement by load, speed and room

Its rule for shedding has since been [replaced](shedding.md).

## Problem

In release 0.3.1's run of 40,000 processes on 300 nodes, the power cut was the only fault. Yet the site changed members 330 times, seeded 387 copies and quarantined 6 nodes, on hosts
that were 12% idle. With a tenth of the load, and hosts 68% idle, it handed over 279 shards. The three busiest servers ran on neighbours, which held each other's copies.

By reading, the causes were these:

- Stolen time made a node smaller, and each shard's allowance then spread the shards by size, however idle the hosts were.
- Emptying a quarantined node waited for nothing, and nothing limited how many replicas the site built at once.
- Partners were the next two nodes in site.toml, and servers are listed in the same order.
- Every clock of the coordinator began again with its successor.

## Options

Only the chosen ones were built. The other verdicts are from reasoning.

| Question | Option | Verdict |
|---|---|---|
| CPU time | Keep it in the pressure, which is relative, and tune the margins | A relative figure moves shards between idle hosts, and an average of 100 s cannot act in seconds |
| | An absolute load for each node, which sheds from 0.85 and takes up to 0.75 | Chosen. The pressure keeps only sizes and memory |
| Moving back | Remember each shed shard | More state for the next coordinator to inherit |
| | Every unhurried move needs room for twice the shard's cost, and a node that shed rests for 5 minutes, and twice as long each further time | Chosen |
| Clocks | Write them to etcd | A write each second for ever, and they would outlive a restart of the site, which should reset them |
| | Let the other coordinators watch too | Doubles the surveys, and a rolling restart still resets them all |
| | Leave notes with three nodes, inside the survey | Chosen. It costs 510 bytes in each row of the cost budget, and no packet |
| One server of several in a shard | Move it alone | Not built. Its shard follows from its ID, so it needs a directory and a transfer between two logs |
| | Deal new servers over the shards, and move shards | Chosen |
| Waiting for an outside answer | Stop each process as soon as it has no request out | Those would pause for as long as the slowest waits, and could lose leases |
| | Let the whole shard run on for up to 15 s | Chosen. A program that sends slow requests back to back is still cut |

## What each gains

These are from the steward's unit tests, whose nodes do at once what is proposed. They are counts from a model, and no measurement of a site.

| Case | 0.3.1 | Now |
|---|---|---|
| 28 of 300 nodes fall to half speed, and are wanted for 130% | Still at 90% after 600 s, with 56 pauses | All at 80% or less after 14 s, with 84 pauses, and no move in the next 100 s |
| A rack of 30 is lost, and no build finishes: replicas being built after 100 s | 1,079 | 75 |
| CPU time for a round of 300 nodes, with the test's own survey | 24 ms | 26 ms |

Eleven further tests fail with the old steward: among them a small site that grows, a small disk, a full site, and a coordinator that changes every 5 s.

One run of `uneven-restart` at scale `ten` was on a busy machine, with disks in memory. The braked machine began to shed 4 s after the brake, and had handed over all nine shards 4 s later. They stayed away through the restart, and every promise held.

The cost is that a repair on six racks or more may wait five times `repair_after_s` longer, while two ready spares cover the shard.

## Wrong at first

- Each further member was sought one stride further round, with the old search from there. That made more distinct pairs of partners, and 30% of restarts with five dark machines stopped a server. Walking the whole ring by the stride keeps the pairs, and 28%.
- A site returns to a new site's placement only if few shards would move between nodes that have their share. With one shard in eight as the only limit, five nodes with ten shards never returned after a quarantine. Two such moves are now always allowed.
- Any bytes from a server counted as its answer. But a TLS 1.3 server sends tickets after the first request, so the first 2 s of such a connection do not count.

## `status`

It asked each part twice, with a handshake each time, and printed 311 KB. A large site's summary asks once, and asks the servers on four threads. With 12 nodes and 500 servers on one busy machine it took 0.28 to 0.36 s,
and 0.16 to 0.20 s of CPU time for 547 connections. The full size needs about 2,900, and was not run. Asking only one server of each host was rejected, since the summary would then miss a hung one.

## The checker

It took 10 minutes for that run's 36 million calls. A made-up record of 2.4 million calls, most of them slow, with 300 machines, 2,000 servers and 60,000 stalls, showed where. Both versions gave the same figures, plot and table, and as many findings.

| CPU time, s | Before: on one thread; in all | After |
|---|--:|--:|
| Joining the history | 1.9; 4.0 | 0.2; 4.5 |
| Timings and recoveries | 1.1; 1.1 | 0.1; 1.3 |
| Properties | 1.2; 7.4 | 0.0; 6.1 |
| Figures, and the table of slow calls | 108; 108 | 0.5; 6.0 |
| Sum | 112; 121 | 0.9; 18 |

Each slow call had been counted under four strings, and had scanned its machines' stalls. Fifteen times the new figures would be about 80 s on four cores. That is an extrapolation, and leaves out reading the record. Memory was not reduced.
