# A killed holder's lock ended while another server had it on loan

**How it showed.** A second server had accepted a holder's change, and stalled. The holder was killed, and the host could take its lock before that change was made.

**Found by.** Reading. No release had it.

**Cause.** The lock's server unlocked the descriptor, which ends the lock for every copy of it.

**Fix.** Once a lock on a file has been revoked or its holder has ended, the server ends that file's last lock by closing its descriptor. While other holders keep ranges there, the departed one's are still unlocked at once.

**Test.** `LockLoans.ALentLockOutlastsItsKilledHolder`.
