# A failed backup filled its disk for good

**How it showed.** One backup was too large for its disk. The site shrank again, but every later backup gave `ENOSPC`.

**Found by.** Two outside testers, of field cases and of the operator's commands.

**Cause.** Unused pieces were removed only after a success.

**Fix.** A backup that meets a full disk or is refused removes what the folder's manifest does not name. If some of that was an earlier failure's, it
tries once more.

**Test.** `test_a_full_disk_is_rid_of_what_failed_backups_left`.

**Cost.** After a full disk, the repeat copies the new pieces again.

**Failed attempts.** None.
