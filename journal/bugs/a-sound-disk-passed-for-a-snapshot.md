# A sound disk passed for a snapshot

**How it showed.** A pinned storage server refused to start, and called its disk an old snapshot. The server could not write to the root's top folder, and its last change had been one of these:

- A write to an open file, in a folder that the server's user had since been shut out of.
- A write through a bind mount of the same disk, which the host took away before the next start.

No release had this bug.

**Found by.** A tester of the speed work after 0.4.0, who read [the witness's rules](touched-snapshot-was-served.md).

**Cause.** A start took a witness or an inner mark that it could not reach for a missing one, and then looked for a folder above it with a later time of change. In neither case is there one.

**Fix.** A witness in a folder that the server may not enter shows nothing. Nothing behind a bind mount becomes a witness or takes an inner mark, since such marks were never compared while the mount was there.

**Test.** `ClonedDisk.AFolderThatTheServerMayNoLongerEnterIsNoSignOfASnapshot` and `ABindMountThatHasGoneIsNoSignOfASnapshot`.

**Cost.** In the first case, a snapshot is told only by the top's time and the inner mark, as in 0.4.0.
