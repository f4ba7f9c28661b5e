# A holder went on in a file or folder that the host had collected

**How it showed.** While the server was down, the host took the lock, moved a spool or an outbox aside, and made a new one. The holder kept its lock, and wrote into the old one.

**Found by.** An outside tester of pinned storage, by reading the code.

**Cause.** A start compared what is at a path by its kind and bytes. A handle follows the inode.

**Fix.** If the holder has the old one open, another inode at that path is a change. A folder's sight now has its identity.

**Test.** `Holder.LosesItsLockIfALookAlikeReplacesAFileThatItHasOpen` and `OrAFolder`.

**Cost.** A holder whose open log is rotated while the server is down loses its lock.

**Failed attempts.** None.
