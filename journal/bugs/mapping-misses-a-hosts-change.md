# Mappings missed a host's change across a power cut, a move or a conversion

**How it showed.** A shared mapping kept old bytes for good, with no `SIGBUS`, while `read` gave new ones. After a power cut a new mapping had old bytes too. On overlayfs it took only a host's store through its own mapping.

**Found by.** An outside tester of the files.

**Cause.** A snapshot's version was its file's times, which a power cut takes back after `fdatasync`. `sync_file_range` does nothing on an overlay, so a second store set no time. A converted server refused the watch, and a moved one called the file stale, and both passed for unchanged.

**Fix.** A version includes the boot and the mount. The comparison calls `fdatasync`. A converted server compares the bytes once. A move records that it found another version of the file.

**Test.** The four of `WatchedFiles`.

**Cost.** After a reboot, a new mapping makes a second copy while an earlier process holds the first. Before Linux 6.8 so does one after any restart of the server. A file that is replaced by a rename while its server is stopped for a move counts as changed.

**Failed attempts.** None.
