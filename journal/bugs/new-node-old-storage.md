# An upgrade rack by rack ended programs whose storage server was still 0.1.0

**How it showed.** A worker with its working folder on a mount moved to an upgraded node. `mv` then gave `EINVAL`, and `getcwd` and `..` gave `EOPNOTSUPP`. Nearly all workers exited.

**Found by.** A tester of the operator's tools.

**Cause.** A new node starts some paths at an open object, and asks the server where that is. It gave the old server's refusals to the program.

**Fix.** After those two refusals, which have no effect, the node goes by the folder's last known path, as 0.1.0 does. It first looks whether that still leads to the open file.

**Test.** `AWorkingFolderServesWhileItsServerIsOfTheFirstRelease`, which failed before. The tester's upgrade of a real site of 0.1.0 now keeps all eight workers.

**Cost.** Two more calls for such a rename, until the server is upgraded. Until then `..` of a working folder that another program has moved is mistaken, as it was in 0.1.0.
`fallocate` gives `EOPNOTSUPP`, as on a file system that lacks it: 0.1.0's way could overwrite a byte.

**Failed attempts.** None. Rejected: to make those calls wait, since a rack's upgrade promises that no call fails, and one may time out.

**Second reader.** Found that the first fix, which did not look, truncated the file that had taken an unlinked one's name: `SuchAServerOpensNoOtherFileInPlaceOfAnOpenOne`.
Of 19 groups of shell, Python, SQLite and git operations, only that and `fallocate` differed from a new server.
Another compared 16 more cases under a server of 0.1.0 and a new one: renamed and removed working folders, paths from two open folders, and `/proc/self/fd` of renamed files.
None reached a wrong file. One differed: reopening a replaced file through `/proc/self/fd` gave `ENOENT`, and left its successor alone.
A shell's loop of `mv` and appends in a working folder lost no line through two kills of the node, one of the old server, and that server's upgrade.

**Since 0.3.0** a node refuses a server of an earlier release, so this cannot arise: [no-mixed-releases](../no-mixed-releases.md).
