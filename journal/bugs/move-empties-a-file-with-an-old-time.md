# After a power cut and a move, a file that `cp -p` had written was empty

**How it showed.** A program ran `cp -p` onto a mount. The server's disk lost power, and its folder was moved with `cp -a`. The file read as empty, with no error. Release 0.1.0 lost it too.

**Found by.** A tester of the clients, who compared random programs with Linux through moves.

**Cause.** A file with logged edits passed for the original's copy only with a time between the last recorded one and the crash. One that a caller had set was outside that, so the edits were stranded.

**Fix.** A time that one of those edits found or set is accepted too, if they can have left the file's size and bytes. A recorded time in the future is no longer the lower bound.

**Test.** `CrashedAndMovedFolder.AFileOrFolderIsFoundWithAnyTimeThatACallerHasSet` and `MovedFolderOfThisVersion.AFileFromTheFutureIsFoundWithOrWithoutItsLastWrite`, which failed without the fix. The tester's script passed with it.

**Cost.** Another file that takes that name between the crash and the move passes for the copy if it has such a time, size and bytes.

**Failed attempts.** None.

**Second reader.** A random program wrote, cut and replaced six files, set times in 2001 and 2096, and compared them with a model. Four runs had four power cuts each, with a `cp -a` to a new disk after each, half of them with the root on another disk. All bytes were right.
