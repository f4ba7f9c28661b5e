# Ended jobs with a large bundle blocked every backup

**How it showed.** One node kept 40,000 failed jobs that shared a bundle of 4 GiB. Each backup failed, and paused another process's appends for 6 to
17 s.

**Found by.** An outside tester of large sizes.

**Cause.** At the cut, the node retained each blob of each entry, 40 million in all, on its loop and inside the hold of 750 ms.

**Fix.** The log already retains them. A tap now does so only for the entries that the log is about to let go.

**Test.** `Backup.AHoldDoesNoWorkForEachBlob`. `Backup.WhatIsTrimmedAfterTheCutIsStillReadAndMakesNewStores` covers the late retention.

**Cost.** None.

**Failed attempts.** None.
