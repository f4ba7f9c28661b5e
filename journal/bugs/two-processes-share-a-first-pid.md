# Two processes of one `--count` had the same first pid

**How it showed.** Names whose numbers were 65,521 apart shared a slot of 64 pids, and each drew one by chance.

**Found by.** A reading of the known limits.

**Fix.** Each further round of the slots has one pid of a slot to itself, for 16 rounds. That covers the largest `--count`.

**Test.** `Identity.TheLargestCountHasDifferentPids`.

**Cost.** A name with a number below 65,521 draws from 49 pids. One with a larger number has the same first pid in each run.
