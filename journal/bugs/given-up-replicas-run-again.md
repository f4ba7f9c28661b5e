# Replicas that were given up ran again

**How it showed.** All four machines of a shard were off, its loss was accepted, and they came back. They elected an owner of their own.
Commands reached either owner, and 8 and 17 of 40 later `run`s gave 0 and were then gone.

**Found by.** An outside tester of the store.

**Cause.** The new era did not know the old members, so nobody told them. The coordinator saw them, and only left them out of its survey.
Commands took the first owner that answered.

**Fix.** The coordinator has the new era's replicas report to each node that shows an older one, which erases it by the existing rule. A
command that looks for an owner waits up to 100 ms for the other nodes, and takes the highest ballot.

**Test.** `Repair.AQuorumThatWasGivenUpIsErasedWhenItReturns`.

**Cost.** A command takes 100 ms longer while some node is silent.

**Failed attempts.** None.

**A second fix.** The old replicas still answered a command while the new era had no owner, or its owner was out of reach. Every node now reports the eras of its replicas, and a command ignores an owner of an earlier one.
The test is `OwnerThatWasGivenUp.GetsNoRequestWhileAnyNodeKnowsOfALaterEra`.

**Still open.** Until a coordinator has surveyed them, they answer a command that hears from no replica of the new era within those 100 ms. They are a whole quorum, and have heard nothing.
To have the name service or etcd confirm the era before each change would close this. It was not built, since commands would then stop whenever those are down.
