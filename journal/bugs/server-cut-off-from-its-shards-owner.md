# A pinned server was cut off from its shard's owner

**Seen.** In the lab's random faults, two storage servers answered nobody, from any rack, for the 47 s of a cut between two racks. That broke P10.

**Cause.** A server dialled its shard's members only directly. If the owner is across the cut, and still has its quorum, nobody else is elected.
The lab's record suggested this, and the simulator showed it.

**Fix.** While no owner answers, the server asks a member that does to relay to those that do not. The lease is unaffected, since it runs from the
server's own question.

**Test.** `AServerThatIsCutOffFromTheOwnerGoesThroughAnotherMember`.
