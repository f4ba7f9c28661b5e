# A repeated rebind moved the operator's backup away

**How it showed.** `server rebind` was killed just after it had saved its intent. The repeat said that the server had served since, and moved the backup out of the folder. A third try served the data that the operator had wanted to be rid of.

**Found by.** A tester of release 0.4.0.

**Cause.** A folder that held the bound volume was taken to mean that the first try had bound it. A backup of the volume that is being replaced holds it too.

**Fix.** That test now applies only if the bound volume is not the one that the first try set out to replace. Otherwise the repeat compares the count of records, as before.

**Test.** `test_a_repeat_goes_on_from_a_backup_that_the_first_try_left_unchanged`, and the script `repeated-rebind-throws-the-backup-out`.

**Cost.** None.

**Failed attempts.** None.
