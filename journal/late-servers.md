# Why some servers were late after a restart

## Problem

In a restart of release 0.4.0 at full size, 777 of the 793 processes whose handles answered late waited for one storage server, which took 2,000 calls a second. The last machine's servers ran only after 4.0 s.

## What the profiles showed

**Wrong guess: handshakes and handles.** A node makes one handshake with each server host, and a server rebuilds nothing for a handle but reads one table. Neither shows in the profiles of a restart, where all servers together take 5 to 7% of a host.

**A server lost its priority when it became busy.** Its host's loop runs at nice -15. But a batch of over 64 calls, or any batch after a slow one, goes to the server's own thread, as do its flushes, and that ran at nice 0.
So did a batch that the loop had moved on without. On the host of that storage server at full size, its own thread took 17% of a core, among 266 programs.

**A later restart had a queue server that started 13.5 s after its shard's election,** on a host that lost 60% of its time, and 1,475 processes waited for it. Its neighbours took 0.8 to 3.6 s.
The busiest queue servers were also the last on 15 good hosts, at 0.3 to 0.7 s. A database of over 4 MiB was read as it was needed, 1 KiB at a time, and a queue server's start scans three scattered tables.
That this was the 13 s is an inference, since no profile of that host was kept. On two other hosts, four storage servers took up to 7 s.

## Changes

None was timed alone on separate hosts.

| Change | Gain | Cost |
|---|---|---|
| A server's own threads, and its slow batches, run at nice -10 | By the weights, nine times the share of a contended core | A server that computes for long takes more from programs. Digests stay at nice 0 |
| A replicated server's batch makes one trip to its thread, not three | Four fewer wake-ups, two of which waited for the host's loop | Reads that pass the batch leave when its record is made, a few µs later |
| Objects are opened through their folder's descriptor | Opening was 20% of that storage server's thread at full size, most of it the walk through `/proc/self/fd` | One more descriptor for each copy |
| A large database is read in spans of 512 KiB, up to 128 of them | One read in place of up to 128 | Up to 64 MiB of needless reads at an opening |
| A shard's first member opens its copies at once, and ahead of programs | A node that returns to a running site is ready for its shard sooner. **It was meant for a restart of the site, and does nothing there**: a member learns its volumes from committed records, and so only after the election | None |
| The last flush before a start makes no checkpoint, and a server reads its handles while its start commits | Up to a few MiB of scattered writes, and one table scan, leave the path | The server makes that checkpoint |
| Other standbys stay closed for the node's whole rush | Their thread took 4.4% of a host in a restart on 15 hosts | A failover meanwhile must first open its copy, as before |
| An owner whose servers have not started after 1 s lets a member race it | In the simulator, a start that takes 20 s costs under 1.5 s | See below |

Together, and with the other changes to the loop and the restores, in one restart each at full size on different hosts:

| Seconds until | 0.4.0 | With the priorities alone | With all |
|---|--:|--:|--:|
| The last machine's servers ran | 4.0 | 14.5 | 1.8 |
| 90% of the machines were ready; had all their handles answered | 5.4; 9.4 | 5.2; 16.8 | 4.7; 4.9 |

The middle run had two hosts that lost over half their time. The last had one, and no shard needed the race.

## The race

No saving helps a host that has lost most of its time, or whose disk is slow. In that restart nine servers in ten opened their copies within 0.5 s of the election, so one that has not after 1 s is an outlier.

The race is a [planned move](moving-servers.md) that the owner gives up if its own servers start first. So it needs no coordinator and no new rule.

| Question | Chosen | Rejected |
|---|---|---|
| Who begins | The owner | A member that sees no start in the log. It would have to depose an owner that is in touch |
| A server that is slow to start anywhere | It moves once, since an heir does not race | Having the heir open the server too, which cannot be done before the log's end is known |
| A rival that is slow too | The next member after 2 s | All at once, which quadruples a slow site's work |

A server that needs seconds to open on any node so starts about 1.3 s later after a failover, and its neighbours restart once.

## What is left

A replicated server's host is flat in `perf`: half of it is Linux, for sending, waking and files, and no function of ours has over 2%. A standby still flushes and closes a copy that the server then opens again.
