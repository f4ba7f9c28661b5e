# A name replica admitted a server without the nodes' knowing, and money was paid twice

**How it showed.** One link was cut, between two machines with name replicas. A ledger's copy was admitted on one side, and the nodes followed the other.
In one case the original woke after the fence had lapsed. In another it was restarted, with the copy's incarnation, and admitted too. The same 100 cents were paid on both.

**Found by.** A tester of the fences.

**Cause.** The replica never told the nodes its verdict, so silence stood for a refusal. And a fence named an incarnation, which two folders can share.

**Fix.** The replica asks the nodes a second time before it admits a server, and that marks their fences for good, with the start's nonce. A node that knows of another
such start says so, and the server is refused.

**Test.** `NorIfEveryNodeFollowsThatReplica` and `TheOriginalCannotTakeTheIncarnationOfItsCopy`, which failed before. Both of the tester's sites now pay once.

**Cost.** A server's restart waits for a second round and a second small sync. Not measured. A copy that passes and then dies leaves the original fenced until that is restarted.
Two answers of a shard's four are enough, so by reading, two halves of a site that share no node may still admit a folder each. The models have neither rule.

**Failed attempts.** None. Rejected: to mark a fence when the copy is first used, which leaves an unused copy admitted beside an original that goes on.
To treat a rival as proof of an old copy would condemn both of two folders that start together.

**Second reader.** Ran both cases again on real processes, and each paid once. Ten starts of two folders together each left one serving. Restarts, rebinds, wipes and an upgrade from 0.1.0
admitted the ledger as before. A minute of moves and stale copies amid faults lost none of 12,000 payments. With one owner's disk stalled, a restart took 16 s, where it had taken 8 s.
