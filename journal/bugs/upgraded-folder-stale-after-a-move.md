# A folder that was opened under 0.1.0 went stale in a later move

**How it showed.** A site was upgraded, and its storage server was later stopped and moved with `cp -a`. Every handle to a folder that 0.1.0 had opened gave `ESTALE`.

**Found by.** A tester of the operator's tools.

**Cause.** Release 0.1.0 did not record which objects are folders, and the upgrade left them all as files. A folder is no copy of a file.

**Fix.** That is recorded whenever an object's size and time are.

**Test.** `MovedFolder.OrIfItIsMovedOnlyAfterALaterStop`, which failed without the fix. The tester's script passed with it.

**Cost.** None.

**Failed attempts.** None.

**Second reader.** None yet.
