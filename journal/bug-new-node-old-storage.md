# An upgrade rack by rack ended programs whose storage server was still 0.1.0

**How it showed.** A worker with its working folder on a mount moved to an upgraded node. `mv` then gave `EINVAL`, and `getcwd` and `..` gave `EOPNOTSUPP`. Nearly all workers exited.

**Found by.** A tester of the operator's tools.

**Cause.** A new node starts some paths at an open object, and asks the server where that is. It gave the old server's refusals to the program.

**Fix.** After those two refusals, which have no effect, the node goes by the folder's last known path, as 0.1.0 does.

**Test.** `AWorkingFolderServesWhileItsServerIsOfTheFirstRelease`, which failed before. The tester's upgrade of a real site of 0.1.0 now keeps all eight workers.

**Cost.** One more call for such a rename, until the server is upgraded. Until then a working folder that another program renames is mistaken as it was in 0.1.0.

**Failed attempts.** None. Rejected: to make those calls wait, since a rack's upgrade promises that no call fails, and one may time out.

**Second reader.** None yet.
