# A wiped node forgot a fence, and money was paid twice

**How it showed.** Two nodes of five froze, with a ledger. Its folder was copied and admitted, and a command emptied an account there. Of the three nodes that knew, one lost its disk and two stayed away,
as did the name service. The frozen machines woke, and eight processes paid from that account on the original.

**Found by.** The work on [the fences](woken-server-beside-its-copy.md), which left it open.

**Cause.** Two of a shard's four members were enough to admit a server. A wiped member is refilled from any two others, which may be the two that never had the fence.

**Fix.** A fence matters only if the original still runs. A server that holds the very lock that its last admitted incarnation held, in the same boot, knows that it does not, and needs two answers as before.
Any other start says that its original may run, and is admitted only once a quorum of each shard has the fence. Every proof hears from another member of that quorum.

**Test.** `ForgottenFence`, with a wiped and with an old disk, and `ACopyWaitsForAQuorumOfEachShardAndSaysWhy`. With the copy's flag cleared, the three cases with two nodes away failed.
`test_with_two_nodes_down_a_server_restarts_in_place_but_its_copy_waits` runs both kinds of start on a real site. The model's `fence_on_quorum` breaks `exposed_write_is_served` when removed.
On the site above the copy now waited, and said why. The original took all 20 payments, and the copy was refused as an old one once the nodes were back.
The older tests of `ReplacedServer` are unchanged. Their copy sends no such flag, so they still try the fences with only two holders, which a real copy no longer gets.

**Cost.** While some shard has no quorum of running members, a server waits if its folder has moved, its machine has rebooted, or its last start was not admitted. So does its first start under this release.
Before, two proven members were enough. Each start also writes one line to a file, unsynced.

**Failed attempts.** None in code. Rejected:

- Three answers for every start. That holds back each plain restart while two nodes of a shard are down.
- A refilled member counts only once it has heard from all the others. That stops a shard with one node wiped and one away, though no record is lost. And an old disk looks like any restart, so it would stay open.
- The same address as proof that the original has ended. A replaced machine may wake with it.

**Second reader.** Read the census and `last-run`, and broke neither. On sites of one to seven nodes under load, moved servers, and started copies beside a frozen original that then woke.
Meanwhile parts were killed, frozen and cut off, members changed, and one node's disk at a time was wiped or old. Also put a copy that lacked one payment back in place, under the same lock file, amid those faults and power cuts.
It was never served, the right folder was admitted afterwards, and no transfer was lost or repeated. A real reboot, and servers on PostgreSQL or Redis, were not tried.
In one run a copy of a frozen ledger was refused, as it lacked one commit. The load may have woken the original too early, but its record does not show that. Of 343 further copies of a frozen ledger, none was refused.
