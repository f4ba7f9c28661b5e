# A frozen machine woke, and condemned the admitted copy of its ledger

**How it showed.** A machine with a node and a ledger froze, and the ledger's folder was copied and admitted elsewhere. On waking, the original answered the calls in its socket.
The node later showed that position to the copy, which marked itself as an old one. Only a rebind helped, though nothing confirmed was lost.

**Found by.** A tester of the fences.

**Cause.** A node kept a server's last position for good, even from a reply that no log would ever hold.

**Fix.** It forgets the position of a replaced incarnation once no caller is left that could have taken the reply. Whatever was committed was checked at the admission, and is recalled at a resume.

**Test.** `ALateReplyThatOnlyADeposedOwnerGotDoesNotCondemnTheCopy`, which failed before. The tester's script passed 4 of 4.

**Cost.** A reference count for each process and server. By reading, the copy is still condemned by a woken node that reaches the copy before it learns that it is deposed.

**Failed attempts.** None. Rejected: always to forget it, since a live owner that was not asked may have read something that the copy lacks.

**Second reader.** Had a command that froze with the original condemn the copy. A command's position now gets it refused and no more, since nobody has been told of it:
`APositionThatNobodyWasToldOfIsRefusedButStopsNoCopy`. It still reaches a shard's log, so it condemned a copy that restarted before anyone had called it,
until [a folder remembered its admission](restarted-copy-forgets-its-admission.md). Leaving it out of the log was not tried, since a later copy would then not be checked against a confirmed write.
