# One node's stalled disk made each restart of a server take 8 s

**How it showed.** With one owner's store frozen, a ledger's restart took 8.2 s. Before the fences it took 0.2 s.

**Found by.** A tester of the fences.

**Cause.** Each question waited 2 s afresh for the same stalled save. That outlasted the answers' shelf life, so the nodes were asked again and again.

**Fix.** Once a save has taken 2 s, the node answers at once that its fences are not kept.

**Test.** Only the tester's script, which freezes a file system. The simulator has no disk that stalls.

**Cost.** The first restart in a stall still waits about 2 s.

**Failed attempts.** None.

**Second reader.** Restarted a ledger five times in one stall, and paid after each. The first took 2.2 s and the others under 0.4 s. Every shard was `ok` after the thaw.
