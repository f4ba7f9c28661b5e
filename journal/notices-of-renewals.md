# Notices of renewals

**The problem.** [A renewal was judged by its arrival](renewals-in-a-stall.md), and only once it was in the engine's inbox. Testers of release 0.4.0 found four places where one that was made in time waited unseen until its lease had ended:
in the node for credit, in the server's front behind unsent replies, in the socket of a server that had no core, and in the node of a full server that kept hanging up. Reading found two more: behind a read, and behind a blocking call, on the lease's own handle.

| Option | Verdict |
|---|---|
| Send renewals outside the credit | A renewal is a write with a place on its handle. It would overtake earlier calls, and the server takes a gap for an old disk |
| Take the arrival from `SO_TIMESTAMPING` | TCP gives the time of the last segment that a read took in, so a later ping hides the renewal's time. It helps with one place of the six |
| Date an arrival back to the loop's last look at the socket | That also accepts a renewal which was made after the term |
| One notice that holds the lease until its renewal has run | A node that loses power closes no connection, so a dead holder's lease would stay |
| Hold all other calls under the lease back meanwhile | The holder's earlier calls must run before the renewal, so they cannot wait for it |
| **A notice that is repeated, and is good for one term** | **Chosen.** It needs no state that outlives its sender |

**The rules** (`calls/notices.h`, `Leases::await`, `models/lease_notices.pml`).

- The node gives notice at once, [even if the renewal's causes are not yet committed](bugs/stalled-log-cost-a-timely-holder-its-lease.md). It repeats the notice until the answer, or until the child that made the renewal exits.
- The notice says when the renewal was made, by the server's clock as the node last read it. If that was within the term, the lease lasts for a term from when the server last heard of the renewal.
- A renewal that lies in the server's own queues counts as heard of now.
- A notice counts for nothing if its renewal has run, as when a resumed process repeats it, or if its life is fenced, or if it is not the holder's.
- A batch that would end a lease waits for one more turn of the loop, so that the sockets are read after its clock was.

This replaces `Engine::run_timely_renewals`, which ran renewals out of turn. The renewals of file locks with a term use the same notices.

**Cost.** A message of about 50 bytes for each renewal. While one waits, a message and its answer every 100 ms, or every 500 ms once it has been sent. Nothing was timed.
The extension is saved only if the old term runs out first, or [the wait is long](bugs/crash-forgot-a-waiting-renewal.md), so the usual renewal still costs one write.

**The checkers.** Both took a renewal to count from when it ran, and would now report a lease that outlived its term. The lab's rule is now that a renewal which was made within the term counts for as long as its holder runs, is neither paused nor cut off, and waits for it. A stall of the server adds only its own length.
It goes by the processes' traces, and knows nothing of notices. Its tests show that it still reports a late renewal, and one whose holder was down, paused or cut off for a term.
The simulator's rule goes by the server's port. It now also checks that the word came from the holder and that the renewal had not run. A renewal that has arrived counts only while its link lasts. The rule demands that a renewal which arrived in time succeeds.

**What stays.**

- A node's first message to a new incarnation cannot give that server's clock. A renewal in it is dated when it is read.
- A term of under about 100 ms does not outlast a wait in the node, nor one of under 500 ms a full server's refusals.
- The extra turn reads as much as any turn does. A notice behind megabytes of the same node's calls may still be unread.
- A program that a signal has stopped keeps its lease while a renewal that it made in time waits. Its node cannot tell that it has ceased to wait.
- A holder that waits for some other call, and so makes no renewal, loses its lease. Keeping it would renew for a program that may be stuck.

## A crash in a stall

A server whose disk hangs cannot save its running time, so a crash took that time back. It is not enough to tell the next incarnation how long the last one ran.
The renewals that waited in the hang are lost with it, so the next incarnation finds the same disk whether the holder had died or had renewed in time. If it charges the hang, it ends both leases before any holder can reconnect.
Only a witness that also keeps the notices can tell the two apart. [The name service is now that witness](testaments.md).
