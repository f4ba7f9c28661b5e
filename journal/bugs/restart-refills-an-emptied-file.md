# A restart refilled a file that the host had emptied

**How it showed.** A program rewrote a file on another file system than the server's folder. The server was killed, the host emptied the file, and a start on a new mount wrote the bytes again. It came with
[the rule for a cut that the mount finishes](power-cut-empties-a-rewritten-file.md).

**Found by.** A second reader.

**Cause.** Only the time of `applied` could show that the journal had seen the server's cut end, and that says nothing of another disk.

**Fix.** A cut on another file system is synced before its answer, so one that any edit follows has ended. A redo syncs the cuts that it makes too.

**Test.** `PowerCut.WithoutOneARewrittenFileThatTheHostEmptiesStaysEmpty` and `ACutOnAnotherDiskIsCompleteBeforeItsAnswer` failed without the fix. On a site the file was refilled 3 of 3 times before, and 0 of 3 after.

**Cost.** One sync in the batch for each truncation that shortens a file on another file system, and one for each cut file at a start; not measured.
A file there that a caller still had open was refilled as before. That ended when [answered edits were no longer redone](../storage-sync-before-answer.md), as did this rule.
`PowerCut.WhateverTheHostMakesOfAnAnsweredWriteStays` has replaced these tests.

**Failed attempts.** Trusting an `applied` that has survived was not built. The files' disk can lose power alone, and the earlier loss would return.

**Second reader.** None yet.
