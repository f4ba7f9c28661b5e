# Checking the promises from outside

## The problem

The checker must tell a right run from a wrong one without believing the runtime. A restored process
repeats part of its past, so its trace holds the same calls several times, and some work that a crash
undid. At the site's scale a run has tens of millions of calls.

## Choices

**One hash for each step, in every tag.** Naming a call only by process and counter cannot say which
life's version took effect, since a lost branch reuses the counters. Putting the issuing step's state
hash in the tag turns P4 into a look-up: an effect whose step is not an ancestor of the last one is
a fork. Payloads are drawn from the same hash, so the record holds none.

**Fixed structs, not Protocol Buffers, for the trace.** The planner's own memory and CPU count in the
figures, and the checker reads the trace in place. A call costs 232 bytes of messages.

**No server clocks.** The first plan used the audit table's wall time for leases. `step_clock` moves
it, and it is the server's own claim. Instead each effect lies between its call's issue and answer,
narrowed by the rows around it. That needs only the recorder's clock.

**A running sum of page digests.** Hashing the heap at every step would cost more than the calls.
The sum is updated from what a page really held when it is rewritten, so a stale page stays visible
even once it is overwritten. The working set is read after a resume anyway.

**Sliding windows for the time to resume.** Fixed windows make the answer depend on where they start,
by up to 3.3 s at `tiny` scale. A window now starts at every call, which is never kinder.

**Polling in the recorder.** It sleeps 2 ms between rounds, so no sender pays for waking it.
`SO_TIMESTAMPNS` keeps the send time. It is set only on an accepted socket, so accepting has a thread
of its own.

## Numbers

On 32 shared cores with a load average above 100, from throw-away programs:

| What | Figure |
|---|---|
| Recorder: 10,000 connections, 400,000 messages a second for 5 s | none lost, no sender blocked, 1.9 cores |
| Its stamp, after the sender's own reading | p50 2 µs, p99 7 µs |
| Joining and checking 10 million made-up appends and reads, in memory | 4.2 s, 2.3 GiB over the evidence |

## Defects planted in the real system

Besides the made-up histories in `tests/lab_check`, each of these was put into a scratch build and run
on eight machines, through a rack that is cut off and then a site restart. The first four ran at `tiny`
scale, which passed without a defect, and the rest with 32 busier processes.

| Defect | Reported |
|---|---|
| A checkpoint leaves out one range of dirty pages | P2, in 131 lives |
| A journal write is acknowledged before its commit | P1 and P4, 25 writes |
| Writes pass the output gate before their commit | P4, 53 calls; P9 and P10 |
| A renewal gives two terms | P13, 126 times |
| A ledger runs a repeated transfer again | P5, P6 and P11, 5 calls |
| A repeated enqueue answers another ID | P6 and P11, 6 calls |
| Timeouts fire at half their allowance | P12, 459 calls |

## What we guessed wrong

- The age of a restore was first taken from when its first step had been traced. That step is new if
  the process does not re-execute, so the age came out negative. It now comes from the crashed life.
- At first, whoever found an account missing opened all of that ledger's. On an overloaded machine
  most processes did so at once: a `small` run made 900,000 calls, half of them these, and they held up
  the ledger handles for 20 s. Each process now opens only its share.
- At the reference load few calls are in flight at a crash, and fewer are creates. A `tiny` run leaves
  most of P11's cases empty, and the result then says "untested".

## A crash during a hang

P13 excused a server's downtime and the second before it. A server that is killed while its disk hangs
loses more than that. It restarts on the same bytes as one that was killed when the hang began, whose
leases must get the rest of their terms.

| Option | Why not |
|---|---|
| Note the running time in a file that is never synced | A power cut takes it, and a hung file system may block that write too. |
| Count the time since the last commit by the wall clock | A clock step would end a lease early, and so give it two holders. |
| A longer grace in the checker | It would excuse every restart, and some hang would still be longer. |
| **Start the downtime at the first write that the server left waiting for good** | Chosen. Idle time counts as before, and so does a hang that the server got over. |

The record cannot tell a hung server from an idle one whose only callers were held up in their nodes.
Nor does it show a hang during which nobody wrote, which would still be reported.

The old rule also took overlapping outages off a term once each, so a storm of restarts was excused
several times over. They are now joined. The hour's record holds P13 with both changes.

## A replicated server's new incarnation

A replicated server also starts afresh with no recorded fault, as when its shard moves. P13 at first excused all the time between the last write before such a start and the first after it.
So a server could be idle for a whole term, move, and still accept the lease. It now excuses only the time for which a write waited, with one second before that for the failover and one for unsaved time.
The whole gap is excused only if two racks were harmed, since the callers may then have stood still too. A wait for a quorum under one incarnation is no longer excused, as running time goes on through it.
To demand a recorded cause for each start was rejected: the promise is about running time, whatever stops it. The tests are `RenewalsAfterAMove.*`.

## A freeze of the lab's host

A server leaves the time in which it was frozen out of its leases' terms. When the lab's whole virtual machine is paused, no fault is recorded, so P13 blamed the leases. The lab now watches for its own freezes as servers do, and takes them off every server's terms.

**Second reader.** The rule is sound for a paused host, and it can excuse little else.

- Only `surely_over` reads freezes. So no freeze excuses two holders, a token out of order, a call under a lease that has ended or been granted again, or a lease that ends early.
- A lease may be longer by just the part of a freeze that lies within it. Spans are joined, so a freeze during an outage is not taken off twice. Runs on separate machines note no such freezes.
- A wait for a core is no freeze. Three runs under disk and CPU faults, on 32 cores with a load of over 30, noted none.
- It does excuse too much if the lab stands still and its servers do not. After `SIGSTOP` to the lab alone for 3 s, all 16 servers were excused for 3 s. A lease that was too long by less than that, at just that time, would pass.
  Such a run has a caveat if one freeze lasted a second, and `run.json` lists every freeze. Do not count a run with that caveat as evidence for the length of terms.

P13 still agrees with [renewals in a stall](renewals-in-a-stall.md). It counts a term from a renewal's answer, which follows the reply's departure, and up to a call's issue, which precedes its arrival.
Renewals that have waited run in the order of their arrival, so no later call moves that bound. It held in `stalled-disk`, pinned and replicated, and with terms of 2 s in `slow-disk` and `slow-cpu`.
