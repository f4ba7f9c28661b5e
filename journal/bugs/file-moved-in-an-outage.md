# A file that was moved in an outage gave `ESTALE`

**How it showed.** While its pinned server was down, the host moved an open file into `done/`. Its handle failed for good.

**Found by.** A reading of the known limits.

**Cause.** A start looked for it only in its old folder.

**Fix.** It also searches 10,000 names in and below the folder above that, for a second in all.

**Test.** `MissingFile.IsFoundInAFolderNearby`. The same case on a real site failed without the fix.

**Cost.** Up to a second for a start with missing files. A file that was removed, or moved further, is still stale. So is a locked one, since its old path may now have another lock.

**Failed attempts.** Rejected: `open_by_handle_at`, which needs a capability that servers lack.
