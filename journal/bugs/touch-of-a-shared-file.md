# `touch` of another user's writable file was refused

**How it showed.** On a site that is not root's, `touch` of a mounted file that another user owns and lets all write to failed with `EPERM`. Linux allows it.

**Found by.** A tester of the operator's tools.

**Cause.** `time_to_set` turned `UTIME_NOW` into a given time, and only a file's owner may set one of those.

**Fix.** The call also says that both times are the present one. For a file that is not its own, the server then needs only the right to write, and lets Linux choose the time.

**Test.** `OrdinaryUser.MayTouchAnothersFileThatItMayWriteButGiveItNoOtherTime`, which failed without the fix. The known issue's script now exits with 0.

**Cost.** Such a file gets the time of the server's host, not the caller's. A redo after a crash gives it the time of the redo.

**Failed attempts.** None.

**Second reader.** On a site of `nobody`, a tester touched root's writable file, folder, link and locked file. A read-only file gave `EACCES`, and `touch -m` and `touch -d` gave `EPERM`. The holder carried on after a kill of the server.
