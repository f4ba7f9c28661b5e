# The dashboard misreported stops, losses and a refused key

**Found by.** An outside tester, in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| A retired key gave "Lost 8 nodes" | Every closed link was a loss | The page says that the key is refused, and shows no state |
| A viewer saw a stopped node as lost | Only the node's folder told | A node tells its clients as it stops |
| A planned move was a failover | The copy that it left was away | A stopped node makes it a move |
| Too few nodes were counted as lost | Only owners of shards counted | The others count too |
| A stopped server ran on a node | That was its shard's owner | It has no node or address |
| The list had processes resuming, and the overview none | They named ownerless ones differently | Both say "without a node" |
| A process's page gave another shard's trouble | It took the first that a node gave | It asks its own shard's replicas |

**Test.** The last three of `tests/e2e/test_dashboard.py`, and `RecoveryTest.CountsANodeWithNoShardIfItWasLostInTheSameOutage`.

**Cost.** One message to each client at a stop. A dashboard on another machine that starts after the stop still shows the node as down.

**Failed attempts.** None.
