# After a power cut a lock's holder was refused its own file

**How it showed.** A holder wrote a file just before a power cut, and got `EIO` when it next replaced it. It came with [the keeping of times](redo-makes-a-stale-target-fresh.md).

**Found by.** A second reader.

**Cause.** The redo gave the file back the time of its last write. That is later than the last commit, so it lay in the lock's gap.

**Fix.** A time that a redo gives back is recorded like one that a caller has set.

**Test.** `PowerCut.ThatTimeDoesNotBarAHolderFromItsOwnFile` failed on all six kinds of disk without the fix. A shell script under `flock` on a site failed before it, and passed with it.

**Cost.** One row for each such file, until the gaps end.

**Failed attempts.** None.

**Second reader.** Ran a random holder through three or four power cuts a run. With one disk all 4 runs passed. With the root on another disk and a fresh uptime, as after a reboot, all 9 did.
One case was left, and [has since been fixed](power-cut-bars-a-holder-on-another-disk.md). If both disks return with no reboot, the holder is refused a file that it wrote just before: in 12 of 18 runs, and in 4 of 6 before this fix. A shell script under `flock` shows it too, and passes on release 0.1.0.
The likely cause is that the server's disk loses the time of its last mark, which `gap_since` allows for only after a boot.
