# A name replica admitted a server without the nodes' knowing, and money was paid twice

**How it showed.** One link was cut, between two machines with name replicas. A ledger's copy was admitted on one side, and the nodes followed the other.
In one case the original woke after the fence had lapsed. In another it was restarted, with the copy's incarnation, and admitted too. The same 100 cents were paid on both.

**Found by.** A tester of the fences.

**Cause.** The replica never told the nodes its verdict, so silence stood for a refusal. And a fence named an incarnation, which two folders can share.

**Fix.** The replica asks the nodes a second time before it admits a server, and that marks their fences for good, with the start's nonce. A node that knows of another
such start says so, and the server is refused. If nodes that meet have marked different starts, they fence both until the server restarts.

**Test.** `NorIfEveryNodeFollowsThatReplica` and `TheOriginalCannotTakeTheIncarnationOfItsCopy`, which failed before. Both of the tester's sites now pay once.
The last rule has `IfTwoHalvesAdmitAFolderEachNeitherIsWrittenToUntilOneRestarts`, which failed without it.

**Cost.** A server's restart waits for a second round and a second small sync. Not measured. A copy that passes and then dies leaves the original fenced until that is restarted.
Two folders that start at the same moment may both be refused or fenced. In the simulator, when the halves met again before their owners had resigned, a node that had
heard from one folder condemned the other at its restart. The models have none of these rules.

**Failed attempts.** At first each node kept the first nonce that it heard of. Two halves of a real site then admitted a folder each, and paid twice once their nodes had met.
Rejected: to mark a fence when the copy is first used, which leaves an unused copy admitted beside an original that goes on.
To treat a rival as proof of an old copy would condemn both of two folders that start together.

**Second reader.** Ran both cases again on real processes, and each paid once. Ten starts of two folders together each left one serving. Restarts, rebinds, wipes and an upgrade from 0.1.0
admitted the ledger as before. A minute of moves and stale copies amid faults lost none of 12,000 payments. With one owner's disk stalled, a restart took 16 s, where it had taken 8 s.

**Further reader.** Thirty rounds of killing a sole ledger, and again around its next start, beside killed or frozen nodes and names, never fenced it or lost a payment; two halves were not tried.

**Two halves.** After two halves of a site had each admitted a folder, the one that was restarted could be refused, and at times both. A copy now [waits for a quorum of each shard](fence-lost-with-a-disk.md),
so at most one half admits a folder. In three runs of three on a real site the copy waited, and the first folder served again after the halves had met.
