# An unlinked file takes its room on the server's disk

**Open.** With a `[roots]` disk, an open file that loses its last name is copied into `kept/` in the server's own folder, and grows there. If that
disk is the smaller one, its writer gets `ENOSPC` though the root has room. Nothing is lost, and the server goes on.

**Found by.** The review of release 0.1.0.

**Cause.** The file needs a name to outlive a restart, and no hard link crosses file systems.

**Not done.** A hidden folder in the root would hold the link. But the server promises to leave nothing in users' folders, and an old copy of its folder,
or another server with the same root, must not sweep that one. Until then, give the server's folder a disk with room for such files.

**Second reader.** Read only this entry, and tried nothing.
