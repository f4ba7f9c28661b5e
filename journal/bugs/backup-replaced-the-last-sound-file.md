# A backup erased the only sound version of a file

**How it showed.** A block was damaged in every copy. The next backup into the usual folder gave 0, and the restored site gave `EIO` for the file.

**Found by.** An outside tester of the operator's commands.

**Cause.** A backup saved the list of lost blocks, but neither compared nor showed it.

**Fix.** A folder is refused if the new backup lacks a block that its own does not list as lost. `backup`, `--verify` and `restore` name such losses.

**Test.** `test_no_backup_replaces_one_that_has_a_file_which_is_now_lost`, which failed without the fix.

**Cost.** The folder is refused even if the damaged file is newer than its backup, until that file is written again or removed.

**Failed attempts.** None.
