# A command on a cut-off machine read from a replaced ledger

**How it showed.** A machine with a ledger and one names replica of three was cut off. A copy of the ledger was admitted elsewhere, and paid. On the first machine `ledger balance` showed the old balance, with status 0.

**Found by.** A tester of the fences.

**Cause.** When no shard recorded a read within 2.5 s, the command took any incarnation, so that data can be read while the nodes are stopped.

**Fix.** It now does so only if at least half of the nodes, in at least half of the racks, have answered or refused the connection, and it wants the latest incarnation that any of them knows.
Otherwise it goes on asking, and then fails and says why. After 1 s, every silent node is asked a question that needs no disk. With one names replica nothing changes, since that has admitted every server.

**Test.** `AReadFailsIfMostNodesAreOutOfReachButNotIfTheyAreSlow`, which failed without the fix. The tester's script passes, and so does `test_files_and_queues_can_be_read_while_no_node_runs`.

**Cost.** While most nodes' machines are off or frozen and no shard has an owner, a command reads nothing, since that looks like a cut. By reading, the old answer is still given if the nodes
that admitted the copy have all been stopped, and the command's replicas are still cut off from the one that did.

**Failed attempts.** Rejected: to fail every read that no shard records. An operator could then not look at a ledger while the nodes are stopped.

**Second reader.** Found that the first version counted only nodes, and only those that it had got round to. A cut-off rack with 3 of 6 nodes, or 14 of 29, still read the old balance.
The script for the first passes now, and `AReadFailsIfOnlyOneLargeRackIsInReach` keeps that case.
That reader then mended the cut while the read waited. The copy vouched for the original's position, and the old balance was shown. A read is now sent again if another incarnation has vouched for it:
`AReadIsRepeatedIfAnotherIncarnationVouchesForIt`, which failed before.

**Another reader** cut the machine off at its bridge, and with `unreachable` and `prohibit` routes. Each read failed and said why. When the cut was mended during the wait, the read gave the copy's balance.
Behind a firewall that rejects, it gave the old balance with status 0, since a refused connection passed for a stopped node.
Through restarts and moves of the servers, about 1,000 `storage cat`s of a file of several MB gave whole and current bytes, and about 340 `ledger entries` had no gap.
