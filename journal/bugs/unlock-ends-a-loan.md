# A killed holder's lock ended while another server had it on loan

**How it showed.** A second server had accepted a holder's change, and stalled. The holder was killed, and the host could take its lock before that change was made.

**Found by.** Reading. No release had it.

**Cause.** The lock's server unlocked the descriptor, which ends the lock for every copy of it.

**Fix.** A borrower keeps its connection for as long as the loan. The lender keeps a departed holder's ranges on the host until all those have hung up.

The first fix closed the descriptor in place of unlocking it. That missed a file on which other holders kept ranges, since all share one descriptor.

**Test.** `LockLoans.ALentLockOutlastsItsKilledHolder`.
