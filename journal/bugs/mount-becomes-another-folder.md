# A job's working folder became another folder of its name

**How it showed.** A job ran in `run`. Its user moved that under `archive/` and made a new `run`. After a crash, or a `down` and `up`,
the job overwrote the next job's result there, with status 0.

**Found by.** A tester of the clients.

**Cause.** The working folder was the mount's own. The restarted server could not find it and gave `ESTALE`, and the mount attached again by path.

**Fix.** A mount remembers its folder's volume and object. If a new attach gives another object of that volume, every path on the mount gives `ESTALE`.

**Test.** `Mount.AnotherFolderOfItsNameDoesNotBecomeTheMount`.

**Cost.** A process does not go on in a mounted folder that was removed and made again. It does once its own folder is back at that path, or after a
`server rebind`. A mount that release 0.1.0 attached is not checked at its first new attach.

**Failed attempts.** None. A handle for the working folder alone would have left absolute paths wrong.

**Second reader.** Moved a root with `cp -a`, as the runbook says, and a mount of a folder in it gave `ESTALE` for good. An attach now also names the
root's identity, and the check holds only within one root (`tests/e2e/test_moved_roots.py`). So the first new attach after such a move was not checked, until [folders got tags](copy-takes-a-look-alike.md).
The move then passed, after a kill and after a `down`. With the first fix, a folder that was taken away and put back was found
again.
