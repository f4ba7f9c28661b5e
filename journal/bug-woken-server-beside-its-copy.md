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

**Failed attempts.** None.

**Second reader.** A tester restarted all nodes with the name service down: sites of one, two and three nodes, and sites of four and five with one node away.
Their programs wrote to a mount again within 3 s. A replaced server was not tried.
