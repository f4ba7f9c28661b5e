# An old copy of a storage server's folder overwrote newer files

**How it showed.** A server was started on last week's snapshot of its folder, with its files on another disk. It was refused,
but had already redone the snapshot's edits over this week's bytes. In 0.1.0 a restart in a new mount namespace did the like.

**Found by.** The review of release 0.1.0.

**Cause.** The redo ran in `Service::start`, before the site had compared positions. Comparing the files' times spares most newer
files, but not one whose edit was in flight when the snapshot was taken, and no change of names.

**Fix.** With files outside its folder, the server redoes nothing until it is admitted (`Service::on_admitted`), and is ready only
after that. A rebind has no witness, so it drops unanswered changes of names, and saves aside the edits of any file that has changed since.
Whether a file is a copy is now in its intents, since the start that finds that out may not be the one that redoes them.

**Tests.** `OldCopy.*`, `Admission.*`. `StorageSyncPoints` now waits for the server to be ready before it looks at the files.

**Cost.** After a crash, the host's programs see the redone bytes only once the name service has admitted the server.

**Not chosen.** Dropping every intent at a rebind loses confirmed writes when the folder is sound, as when it only takes another name.

**Second reader.** An old copy with a write in flight left a `[roots]` disk alone. It overwrote synced bytes on a disk that was
mounted below `files/`, before it was refused. A rebind of a sound folder after a power cut kept the last confirmed write in six
tries.
