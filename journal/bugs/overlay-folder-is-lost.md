# An open folder of a container's image was lost at its first change

**How it showed.** The host made the first file in it. The folder then counted as removed, so `openat` gave `ENOENT`.

**Found by.** A reading of the code.

**Cause.** A host folder is known by its number and time of birth. An overlay copies it up, which gives it a new one.

**Fix.** A folder that is older than its overlay's top is known by its number alone. The image never frees that.

**Test.** `HostQuery.AFolderOfAnOverlaysImageStaysItselfThroughItsFirstChange`, which failed without the fix.

**Cost.** A `statfs` for each host folder that is looked up, and on an overlay a `statx` for each folder above it. Not timed.

**Failed attempts.** Rejected: the number alone for all of an overlay. A folder that is removed and made again would often pass for the old one.
