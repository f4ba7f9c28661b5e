# A seeding had no room, because it kept a removed file

**How it showed.** While a node was away, a file of 330 MiB was removed, and an older one grew by as much. The seeding filled the node's disk of 600 MiB, and never ended.

**Found by.** An outside tester of replicated servers.

**Cause.** A stale object was removed only once the listing had passed its number.

**Fix.** On a nearly full disk, a seeding first gives up old data that the listing has yet to reach. That covers files that were truncated or punched, too.

**Test.** `CopiesDisks.ASeedingOnATightDiskFreesARemovedFileBeforeItFetchesAnOlderOne`.

**Cost.** On such a disk it may fetch again what it had.

**Failed attempts.** None.
