# Another consumer overtook the message of a dequeue that had given up

**How it showed.** A queue's disk stalled as it removed message 1, and that `dequeue` timed out. Another consumer, which had asked meanwhile, got message 2 and then message 1.

**Found by.** A tester of the known issues.

**Cause.** The node undid the removal only once it had the answer, and had committed that. The server had served everybody else by then.

**Fix.** The node sends the undoing as soon as the program has given up. It names the call and not the message, so it needs no answer, and a second one does nothing.
The server runs that process's calls first. And [a removal is no longer given up](timeouts-had-too-many-excuses.md) in a failover or a stall of under 30 s.

**Test.** `test_no_other_consumer_overtakes_a_message_that_was_given_up`, and `Queue.TheUndoingOfATakeOvertakesOtherConsumersAndCountsOnce`.

**Cost.** Two more calls for a removal that is given up.

**What remains.** A later message still leaves first if the server hands it out before the undoing has arrived: before the first consumer has given up, or to a node that connects again sooner.
No rule can prevent that while `dequeue` ends without its server. The server cannot know whether its reply arrived in time, so it would have to hold each message until the last one's node had spoken, and one absent node would stop the queue.

**Failed attempts.** None was built. A pause of all removals after a stall was rejected, since it would make more of them give up.

A later attempt [modelled four designs and built two](../order-after-a-given-up-take.md), and each breaks another promise.
