# A loan of locks vouched for a lock that it did not include

**How it showed.** A storage server accepted a holder's write after the lock's server had died, though it had not borrowed that lock.

**Found by.** Reading. No release had it.

**Cause.** A borrower keeps a loan for its batch, or for as long as a large cut takes, and uses it for the holder's further changes. It knew a loan by its ticket, which stays the same when the holder takes another lock.

**Fix.** A proof has a revision, which rises when the ticket's files change. A loan serves only its own revision.

**Test.** `LockLoans.ALoanDoesNotStandForALockThatWasTakenAfterIt`.
