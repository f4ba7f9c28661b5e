# The spool of a seeding had no bound

**How it showed.** By reading. A seeding that could not end would have filled its node's disk with saved records.

**Found by.** An outside tester of replicated servers.

**Cause.** Every record was saved until the fetch had succeeded.

**Fix.** The spool starts over once it is what makes the disk nearly full, unless the copy's own data could still be brought up to date with it.

**Test.** `CopiesDisks.TheSpoolOfAFetchThatDoesNotEndFillsNoDisk`.

**Cost.** A fetch that is under way is then repeated, for the chunks that have changed.

**Failed attempts.** None.
