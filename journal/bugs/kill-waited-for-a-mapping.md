# A kill waited for another process's mapping

**How it showed.** A program was paused in a burst, another mapped its file, and the first was resumed and killed. `perdure kill` did not succeed. A megabyte of its writes landed when the other program ended, even after `perdure rm`.

**Found by.** A tester of the fixes after 0.4.0.

**Cause.** [A promised write waits for a guard](mapping-killed-a-buffered-writer.md) with no limit, and a process's end waits behind its writes.

**Fix.** Once that end has arrived, the server refuses the process's remaining promised writes. It refuses them all, so that the file gets no hole.

**Test.** `AKilledProcessGivesUpTheWriteThatWaitsForAGuardAndThoseAfterIt` and `kill-waits-for-another-process-mapping`.

**Cost.** None.

**Failed attempts.** None.
