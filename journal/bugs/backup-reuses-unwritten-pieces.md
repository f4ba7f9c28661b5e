# A repeated backup kept pieces that had never reached the disk

**How it showed.** A backup rightly failed at its sync. The repeat gave 0, copied nothing, and replaced the last good backup. After an unmount the
folder held no whole backup.

**Found by.** An outside tester of the operator's tools.

**Cause.** Linux keeps pages whose write-back has failed in its cache, marked clean. So those pieces read back well, and the next `syncfs` had nothing
to report.

**Fix.** Only the pieces that the last manifest leads to, or that this command has written, are reused.

**Test.** `test_pieces_whose_sync_has_failed_are_written_again`.

**Cost.** The repeat of a failed or killed backup copies its new pieces again, and syncs each that it replaces.

**Failed attempts.** None.
