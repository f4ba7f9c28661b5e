# A power cut that lost only a seal made a database look damaged

**How it showed.** After a power cut in a commit, a pinned queue server would not start: "a page fails its check". Nothing that had been confirmed was damaged.

**Found by.** Seed 85 of `CallsUnderRandomFaults.KeepEveryPromiseAndEndInProgress`, once an unrelated change had moved its timing.

**Cause.** A seal is balanced, so that it leaves SQLite's sums of a frame as they were. The cut lost the last sector of a frame, in which only the seal was new. So SQLite took the frame for a whole commit, and the page then failed its seal.

**Fix.** A frame that passes SQLite's sums and fails its seal is sealed again as it is read, unless it has the seal of that page's version before. That is how another program's change looks.

**Test.** `PageRot.APowerCutThatLosesOnlyASealInTheLogDamagesNothing`, and `PageRot.AChangeByHandThatIsStillInTheLogIsNotTakenForThat` for the other side.

**Cost.** None for a sound page. One case stays: the lost sector held the same page's last version, in the same place of the log's previous use. That cannot be told from a change by hand.

**Failed attempts.** None. A balance that differs for each version would miss the pages that stay in SQLite's cache.
