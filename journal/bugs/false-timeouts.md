# Timeouts counted a freeze, a wait for a commit, and the queue of other nodes

**How it showed.** A call timed out after a second of its 6 s, when the whole site had been frozen for 8 s. Another did
so after 5 s of its 12 s, having first waited 10 s for its node's disk.

**Found by.** The review of release 0.1.0.

**Cause.** A late timer earned only 100 ms. Once a server was down, all earlier delays of the runtime's were charged
too. And by reading: only answers to this node showed that a server was getting through its queue.

**Fix.** A `StallWatch` adds up the time for which the node stands still, and each count moves on by that. Delays count
up to the moment when the server is found to be down. A reply says how much the server has worked through for all its
clients, and a client whose messages are queueing pings for that once a second.

**Test.** `FrozenNode.UsesNoneOfAnAllowance`, `AWaitForACommitIsNotChargedOnceTheServerHasGoneDown`,
`ACallQueuesOnlyWhileItsServerGetsThroughThoseOfOtherNodes` and `APingTellsHowMuchWasDoneForOtherClients`.

**Cost.** A true timeout is up to 250 ms later for each stall of over 100 ms. A timer runs four times a second while any
call has a timeout. A reply is a few bytes longer, and a busy connection carries a ping a second. None of it was
measured.

**Failed attempts.** None.

**Second reader.** Froze the ledger, and the rest of the site four times for 3 s, or twenty times for 0.6 s. No call
with an allowance of 6 s timed out, and one still did once the ledger was dead. Slow commits and other nodes' calls were
not tried.
