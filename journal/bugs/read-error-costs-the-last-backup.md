# One failed read cost the last backup

**How it showed.** The backups' disk gave `EIO` for a while. The next backup failed, and the last one was then damaged. If the read that failed was
the manifest's, an empty site's backup replaced that of the lost site.

**Found by.** Reading the code. An outside tester then showed it on the real system.

**Cause.** Any error counted as "there is none". A piece was then rewritten with `O_TRUNC`, and a missing manifest skipped every guard.

**Fix.** Only `ENOENT` means that there is no last backup. A piece that exists is replaced by a rename. Pieces that cannot be removed are warned of.

**Test.** `test_a_disk_that_fails_for_a_while_costs_no_backup`.

**Cost.** A folder whose manifest is damaged is refused until it is emptied.

**Failed attempts.** None.
