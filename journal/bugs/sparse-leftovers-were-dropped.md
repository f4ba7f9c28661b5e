# One sparse file cost a process all of its leftovers

**How it showed.** A program had a file of 1 GiB in its private `/tmp`, with next to nothing written. An upgrade, or a kill while it was paused, said that its files were gone, the small ones too.
At an exit the holes were written out as zeros, and the archive was cut at `--disk`.

**Found by.** A reading of the known limits.

**Cause.** The archive had no way to leave out a hole, and the node packs it in memory. So the node gave up on one that was over twice as large as what the files held, and 256 MiB more. Many hard links to one file did the same.

**Fix.** Such an archive now has sparse entries, in GNU's format 1.0, and hard links. Every other archive is as it was, since BusyBox's `tar` is not known to read those. `upgrade` makes the holes again when it copies the files to the host.

**Test.** `test_those_that_are_mostly_holes_are_packed_without_them`, which unpacks with GNU `tar` and with Python, and `test_an_upgrade_puts_them_on_the_host_with_their_holes`. They replace a test that expected the loss.

**Cost.** None for other archives. A running program that ends still writes out the holes of a file that it has mapped as shared, and those count toward `--disk`. A replay must write the same archive, and would not find the same pages filled.

**Failed attempts.** None.

## The oldest leftovers

Those still go when 16 later programs have left files, or when they outgrow a quarter of `--disk`: `oldest-leftovers-are-dropped`. No fix is possible that keeps the other promises.
A worker that leaves a file at each failure can be restarted for ever, and disks are finite. So either files go, or the restart is refused, and then a stray temporary file stops a service. A higher limit only moves the loss.

After 0.3.1 the limit of 16 [was dropped](../packing-after-a-kill.md#earlier-programs-archives), so only the room remains.
