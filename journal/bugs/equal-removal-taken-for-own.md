# Two programs were both told that they had removed one file

**How it showed.** The storage server was killed as it began a removal, and the host then removed the file. After the restart the caller got 0 too. The same went for a rename and a hard link,
and for a change that the host had beaten before the crash.

**Found by.** The review of release 0.1.0.

**Cause.** Once a batch had been begun, a start took each of these changes for its own if the names looked right.

**Fix.** `traces` notes each such system call, with the time, and how it ended. One that was not tried, or failed, is not the server's. If the server died in it, the change counts as its own only if a folder or the file
was last changed within 2 ms. After a power cut the limit is 1 s from the call, and a server that is later than that syncs a new limit first. Otherwise the caller gets `EIO` with an unknown effect.

**Test.** `EqualChange.IsNotTakenForOneThatTheServerDiedBeginning`, `NorForOneThatItBeat` and `NorForOneThatAPowerCutTook`, for each kind. All failed without the fix.

**Cost.** One more unsynced write for a removal or a rename, and a sync when a commit has taken over half a second. A removal that was made gets `EIO` if the crash caught it and another program has since changed its folder.
So does any of the three if a kill finds its system call stalled for over 2 ms. In a loop of renames and syncs, on a machine with a load of 74 on 32 cores, such stalls were 0 and 0.017% of two runs of 15 s.
An equal change within those limits is still taken for the server's own: a file system records no author.

**Later.** Those limits could be hit: a kill as the removal began, the host's removal at once, and a start in a new mount namespace.
[Marks, hidden names and a witness](../storage-proof-of-changes.md) have replaced them, and these tests.

**Failed attempts.** Dropped on paper: going through a hidden name would prove who removed a file, but makes a rename two steps that other programs can see.

**Second reader.** A tester of the files had six processes make, link, rename and remove names in one folder, with no other program. None of these calls failed in 338 kills of the server.
Of those, 153 were aimed at the system calls, and 168 were followed by a start in a new mount namespace. Six kinds of change that release 0.1.0 had left unanswered each succeeded once. No real power cut was tried.
