# A replaced ledger woke, and served beside its copy

**How it showed.** A node crashed and its ledger hung. The ledger's folder was copied to another machine and admitted there. With the name service down, the
original woke and the node restarted. Two processes each moved the account's only 100 cents, and both were confirmed.

**Found by.** A tester of the store and the servers.

**Cause.** A node that had missed the admission could learn of it only from the name service. It went by its saved table.

**Fix.** While no replica answers, a node asks up to nine nodes for their tables, about each second, and takes what follows on its own entries. After a restart
its table stands in only once most of those have answered.

**Test.** `MissedReplacement`, whose first two tests failed without the fix.

**Cost.** With the name service down, a restarted node reaches no server until most of the nodes that it asks are up, and nodes keep sending each other their tables.

**Still open.** An admission is in no shard's log, so this narrows the fault and does not rule it out. A running node that owns a shard, and is cut off from every replica
but not from the original, may call that until it has next heard from the others. That was not reproduced.

It needs a copy that is admitted while its original can still run, and a write within about a second of that, or of the node's return from a partition.

Asking other nodes was the attempt, and it cannot close that second. The original cannot tell that it has been replaced from the name service being down, when it must serve. Nor can the
node. So the only sure ways are these, and neither was built:

| Way | Why not |
|---|---|
| Admit no server until each shard's owner has answered | One owner that is cut off from the name service would hold back every server that restarts. And a later owner could still have missed it |
| Have a shard's members keep each admission on disk, and refuse a record with a reply of an earlier incarnation | Sound, since an admission hears from a member of every quorum. It changes the store's protocol and format |

**Failed attempts.** None.

**Second reader.** A tester restarted all nodes with the name service down: sites of one, two and three nodes, and sites of four and five with one node away.
Their programs wrote to a mount again within 3 s. A replaced server was not tried.
