# `fsync` did not sync the file itself

**How it showed.** After an `fsync` and a power cut, the bytes were only in the storage server's log. A file that was then moved, a copy of the
server's folder, or another hard link lacked them. The round of syncs that starts when a process ends often hid this.

**Found by.** The review of release 0.1.0.

**Cause.** `fsync` only waited for the writes' answers. The redo finds a file by its path, and dropped the edits of one whose known name a call had removed.

**Fix.** `PERDURE_OP_SYNC` waits for a round that covers the file, and its edits leave the log before the reply. `fsync`, `fdatasync`, `O_SYNC`, `sync` and `syncfs` send it,
as does `perdure storage put`.
A file is also synced before one of its several names is removed, and after each edit while the server knows none of its names. The redo stays, for `close`.

**Tests.** `OwnDisk.*`, `MountSync.*`.

**Cost.** An `fsync` is one more call, with a sync of the edited files and a commit. That was not measured. A server of 0.1.0 lacks the operation, and `fsync` then means what it did.

**Second reader.** Cut the power after 15 kinds of sync, and read the file before any server started. They included `fsync`
through another descriptor, after a child's write, a rename or an unlink, `O_SYNC`, `O_DSYNC`, `sync` and `syncfs`. The bytes were
there each time, and were missing with no sync.

**Again.** That fix synced a file only if the server had unsynced edits to it. A program synced the host's copy of a file and removed the original, and a power cut took both.
The call now always syncs its file or folder. `OwnDisk.HasWhatAnotherProgramWroteOnceACallerHasSyncedIt` tests that.
