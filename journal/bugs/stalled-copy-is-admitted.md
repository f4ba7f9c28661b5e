# A copy that stalled during its admission was judged by old answers

**How it showed.** In the simulator, a copy of a ledger froze for 4 s after the nodes had said how far its original had got. The nodes then knew of a later commit, and the copy was
admitted without it. A names replica that froze before it read the answers gave the old position too.

**Found by.** The review of [the woken original](woken-server-beside-its-copy.md).

**Cause.** A node that is asked stays away from the original for 2 to 3 s, but its answer counted for ever. The original's own report of progress would have refused the copy, but that comes only twice a second, and
not at all from a server that is cut off from the name service.

**Fix.** Answers count for a second from when they were asked for. If they are complete only later, or the server's confirmation comes later, every node is asked afresh. The highest position of the earlier answers is kept.

**Test.** `Inquiries.ACopyThatStallsBeforeItVouchesMustHaveWhatTheOriginalDidMeanwhile` and `NorDoAnswersFromBeforeAStallOfTheReplica`, which failed without the fix. `ButNodesThatAreAlwaysSlowSuffice` guards against waiting for ever.

**Cost.** A server that has waited for over a second takes one more exchange with the nodes. The answer of a node that has died meanwhile no longer counts towards its shards.

Where fresh answers are late too, the limit doubles, and can pass the nodes' 2 s. That is safe since a server that has passed is asked about once more, and the fences of that round never lapse.

**Failed attempts.** None.

**Second reader.** Looked only for servers that are held back. A ledger was restarted with one node of four frozen, and with all three replicas frozen for 1.2 s at a time.
It answered within 3 s each time. A stalled copy was not tried on a running site.
Another restarted, moved and copied a ledger 46 times under load, amid faults of nodes and replicas. No stale copy was admitted, and no sound one waited for good.
With one owner's disk stalled, a restart took 8 s, where it had taken 0.2 s.
