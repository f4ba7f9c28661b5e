# A lock's holder overwrote the host's change to a large file

**How it showed.** While the server was down, the host changed a file of 20 MiB and put its time back. The holder kept its lock, and overwrote the change.

**Found by.** An outside tester of the known issues.

**Cause.** Past 16 MiB, a start read the hashes only if the time of modification left doubt.

**Fix.** It also reads them if the file is another inode, or has a later time of change, which no program can set.

**Test.** `HolderOfLongFile.LosesByAChangeThatKeepsTheTimeButNotByANewMode`.

**Cost.** After a `chmod`, a rename or an unanswered edit, a start reads all that the holder had seen of that file.

**Failed attempts.** None.
