# The checker took an unfinished replay for lost data

**How it showed.** `site-restart` with 300 nodes on 30 overloaded hosts (`85bd63b6`, seed 9322) had 16,118 elections, and never drained before the last power cut.
It broke P1 38 times, and P4 and P11 119 times each: "plan-1405 call 684 (journal write) was acknowledged in life 3, and a later life lacks it".

**Cause.** With no drained step, the checker ended a process's history at the step traced last. If the cut came during a replay, every step that was still to be replayed counted as lost.

**Evidence.** The logs and the first 20 violations of each property were kept. Those of P1 and P4 name nine processes.

- All nine had a new owner in the last 3.3 s of elections before the cut. At most 130 of the 4,000 processes did.
- Eight have a final journal that is longer than the checker's history. A loss would make it shorter. The ninth's lines are cut off by the limit of 20.
- No untraced life wrote those bytes: after the recorder stopped, the restores of all 4,000 processes were failing.
- P2 and P5 to P8 held. In each of the 2,700 shards, owners' ballots only rose.

**What is not shown.** The trace was not kept, so the corrected checker has not judged this run. The other 18 violations of P1 and 99 of P4 were never seen.
The logs have no log positions, so they cannot prove that spares kept every committed entry.

**Fix.** The history continues from the step traced last, along the latest life that went past it. A life that resumed on another branch still makes the old branch lost.

**Test.** `UnfinishedReplays.UndoNothing` broke P1, P4 and P11 before the fix. Two tests beside it check that a real loss still shows.

**Wrong guesses.** The checker did not order lives by their start, and it already left out dropped rehearsals.

**A repeated incarnation.** Of 12,149 starts of servers, six repeated an incarnation's number, all in shard 2410. That is allowed only if the first starts were never committed, and the line is logged before the commit.
Their owner lasted 1.5 s, and released a spare. But it had found one member silent 160 ms before the starts, and a second had last heard from it about 150 ms before them.
So it probably had no quorum by then. P6 and P7 held, so no process saw an answer that was later lost.

Two starts can take one number, but they cannot both answer under it:

1. A start's first record raises the incarnation. Every reply, a read's too, waits for the commit of all the records before it (`kit/core/outlet.cc`).
   Names publishes its address only after that commit.
2. An owner starts a server only on a copy that has every record of its log (`Standby::lend`, checked again in `Supervisor::admit`), and its log has every committed one.

So once a start has answered, each later one has a higher number. One whose record was lost has left nothing behind, since a copy flushes only what is committed.
Were a committed start ever lost, its twin would have another nonce, and names and every client that had seen the first would refuse it.
`LedgerFailover.NothingIsAnsweredBeforeTheStartIsCommittedEvenUnderALease` tests the first rule.
