# A passing read error made a block count as lost for good

**How it showed.** A machine got a new disk while the other three failed reads of one file. Its copy was seeded with zeros there, counted as whole, and after a failover refused the file as "damaged in every copy".

**Found by.** A tester of release 0.4.0.

**Cause.** One round of failed reads put a block in `copy-losses`, and nobody asked for a listed block again. A seeding also wrote a source's zeros over the sink's sound blocks, and an unreadable `copy-losses` was sent as empty.

**Fix.** A mending reads the copy's own blocks again in each round, and waits 20 s for any disk that fails to read one. A copy with losses keeps looking for them, in its own folder and at its peers. A source names the blocks that it lacks, and the sink keeps its own there.

**Test.** `DamagedCopies.GetALostBlockBackOnceAnyOfThemCanReadIt`, `DamagedCopies.GiveUpNoBlockForReadErrorsThatPass`, `CopiesDisks.ASeedingKeepsTheBlocksThatItsSourceCannotReadOrHasLost`, and the script `passing-read-error-seeds-a-copy-with-zeros`.

**Cost.** A bad sector that no copy can make good keeps the server down for 20 s longer, once. A primary that gets a block back is stopped for the mending.

**Failed attempts.** None. A source still does not name lost blocks that lie in a hole of a whole chunk, so a seeding from such a copy clears them in the sink.
