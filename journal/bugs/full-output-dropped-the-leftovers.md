# A process at its disk limit lost its private files

**How it showed.** A program had filled `--disk` with output, and had a result in `/tmp`. `perdure kill` gave 0, and the result was gone. So it was after an exit, or the loss of a lock. A process that was paused first kept it.

**Found by.** A tester of release 0.4.0.

**Cause.** A program that ends in its kernel appends the archive as it would output, and that was charged to `--disk`. An archive that the node packs afterwards never was.

**Fix.** No archive is charged to `--disk`, so `--memory` bounds it. That needed one more change. The kernel's archive spelt out the holes of a mapped file, since a replay could find other pages filled, and only the limit had stopped 64 GiB of zeros. The list of filled pages is now logged.

**Test.** `test_they_are_kept_though_the_output_has_filled_its_limit`, the row `running and mapped` of `test_those_that_are_mostly_holes_are_packed_without_them`, and `kill-at-the-disk-limit-drops-the-leftovers`.

**Cost.** A process may store its private files on top of `--disk`, as it already did in its checkpoints.

**Failed attempts.** None.
