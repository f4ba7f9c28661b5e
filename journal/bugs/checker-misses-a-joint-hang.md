# The lab's checker reported leases that a hang had lengthened

**How it showed.** P13 broke when nodes and servers hung together before a power cut, though no lease had two holders. At `tiny`, with
eight ledgers, terms of 6 s and every disk stalled for 12 s before the cut, it broke 3,831 times.

**Found by.** The review of release 0.1.0.

**Cause.** [A hang](../checker.md#a-crash-during-a-hang) was known by a write that waited, and only writes with a row were looked at. A node that
hangs commits nothing, so the cut undoes its writes, and they never get one. In another run the hangs of six servers in ten were missed.

**Fix.** A write that was undone counts too, if it had no answer and its life lasted until the crash. It does not if a recorded slowdown
explains its wait, unless that server's own disk was stalled both at its issue and at the crash. A hang still excuses only a lease's
lateness, and never a second holder.

**Test.** `UndoneWrites.*`. Two failed before the fix, and four show what is still reported. The record of that run now passes.

**Cost.** If only nodes hang, with no recorded fault, and a cut follows, their idle servers are taken to have hung as well. The record cannot tell those apart.
That was so already wherever one of the writes survived.

**Failed attempts.** Two runs with stalls of 4 s, which is less than a term, gave no false report.

**Second reader.** Read the change and its tests, and ran neither. It is looser as the cost says: an undone write to an idle server now excuses its
own wait, and the grace before it, with no proof that the server hung. It excuses nothing earlier, and the test for a second holder does not use these
spans.
