# One waiting process stopped all repair of spares

**How it showed.** A process waited for a pinned server in a lost rack. The spares in that rack were never replaced, and `node retire` timed
out.

**Found by.** An outside tester of the store.

**Cause.** The coordinator waited with no limit for every process to resume.

**Fix.** Spares are mended in any case. Balancing waits for at most two minutes.

**Test.** `Repair.OneProcessThatNeverResumesStopsNeitherTheSparesNorTheBalance`.

**Cost.** None.

**Failed attempts.** None.
