# Busy nodes starved a pinned server, which then looked dead

**How it showed.** 40 nodes and 80 pinned servers restarted on three cores. A queue registered, and then answered ten calls in 7 s. Calls to it timed out, which broke P12 7 times, and 56 times in an earlier run.

**Found by.** An outside tester's storms.

**Cause.** Nodes, names replicas and the hosts of replicated servers raise their sessions' weight ninefold. A pinned server did not, and had to shake hands with every node on a ninth of their share.

**Fix.** Every server takes the same precedence. `up` gives a part that weight as it launches it, since two servers otherwise took 9 s to register.

**Test.** `test_a_pinned_server_ranks_with_its_node`. [The storms](../runs/storms.md) hold.

**Cost.** On a machine that is short of CPU, a node with many pinned servers gets a smaller share. That was not timed.

**What remains.** A server that has been launched, but has yet to run far enough to signal, is down for all that anyone can tell.

**Not chosen.** A longer grace for a server that has just registered. A paused or dead one looks the same, and must time calls out within 5 s.
