# The lab's checker took a starved program for one that was still replaying

**How it showed.** A full-size `site-restart` with 20,000 failovers broke P12 once: a blocking dequeue "timed out when its process had been up for 1.905 s" of 2 s.

**Found by.** That run. Its traces were not kept, so the cause below is from the code, and from smaller runs.

**Cause.** The product cannot have been early. A call with an allowance of 2 s gets all of it again when a life goes live, which is after any rehearsal and any wait for other replays.
The checker began a resumed life at the trace of the step before its resume. But a log usually ends with that step's inputs, so the life is live, and its timeouts run, before the program has traced the step.
On a full host the program then waits for a core. In a `storm` at `tiny`, that trace came after the release in 32 of 115 lives, by up to 24 ms. In a `site-restart` on one core, 28 of 116 were later than the checker's slack of 50 ms, by up to 400 ms.
The same rule was too lenient where the trace came first: it counted a rehearsal's wait, or up to 6 s at the replay barrier, as running.

**Fix.** The node marks the trace when it releases a life, and the life counts from then. The trace two steps before the resume still bounds that, whatever the node says. The allowance and the slack are unchanged.

**Test.** `ALifeRunsFromItsReleaseEvenIfItsProgramThenWaitsForACore` and `TheTimeForWhichALifeIsHeldBackIsNoPartOfAnAllowance`, which both fail without the fix.

**Cost.** In the lab, a node holds one more descriptor for each life that is replaying.

**A second reading** found one place where the new rule was weaker. A life that crashed before it had traced its resume had no bound but the node's word, so an early mark could have made its whole replay count as running.
Such a life now counts from its last trace but one at the earliest. `NorIsAReplayThatACrashCutsShort` fails without that.
