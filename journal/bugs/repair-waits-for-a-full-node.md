# Repairs went to a node whose disk was full

**How it showed.** With one node full and another rack lost, about half of the repairs into its rack chose it, though its neighbour had
room. Those shards kept three working replicas.

**Found by.** An outside tester of the store.

**Cause.** A full disk counted as writable when newcomers and spares were chosen.

**Fix.** A full node is never chosen, and one that is nearly full comes after its neighbours. A change whose newcomer fills up is called
off, and a full spare is replaced.

**Test.** `Repair.PassesOverANodeWhoseDiskIsFull`.

**Cost.** None.

**Failed attempts.** None.
