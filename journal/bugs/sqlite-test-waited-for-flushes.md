# The test of two SQLite writers waited for 55,000 flushes

**How it showed.** `test_two_sqlite_writers_share_a_database_through_crashes` twice took over 120 s with a pinned server, on a disk that other tests shared. [Its limit was then loosened](tests-that-raced.md), and it moved to a disk in memory.
Nothing showed that the failed runs had been slow rather than stalled after a crash.

**Found by** CI, and reopened by a review of the checks of release 0.4.0.

**Cause.** Each row now holds the time at which it was made. These runs had the test's load and crashes, at a load average of 43 to 103 on 32 cores. Each row of the table is two seeds.

| Disk | Server | Whole run | Flushes | Median gap between rows | Longest gap, crash and `up` included |
|---|---|--:|--:|--:|--:|
| The machine's, beside builds | pinned | 21 and 24 s | | 0.10 s | 0.59 s |
| The machine's, beside builds | replicated | 12 and 14 s | | 0.06 s | 0.54 s |
| In memory | pinned | 15 and 21 s | 52,000 and 56,000 | 0.09 s | 0.57 s |
| In memory | replicated | 10 and 12 s | 35,000 | 0.05 s | 0.62 s |
| 1 ms for a flush | pinned | 68 and 96 s | 51,000 and 58,000 | 0.44 s | 1.43 s |
| 1 ms for a flush | replicated | 41 and 42 s | 33,000 and 34,000 | 0.19 s | 0.83 s |
| 2.5 ms for a flush | pinned | **151 and 154 s** | 61,000 and 62,000 | 0.76 s | 2.76 s |

The five crashes were over within 3.1 s, and no run stalled. The time is the count of flushes times their length, since four nodes and the server share one device, and each call waits for a commit and then for the server's syncs.
So a flush of about 2 ms repeats the failure, and with a pinned server first, as in CI. The failed runs left no record, so this shows a sufficient cause, and does not rule out another.

**Fix.** None in the product: each call is durable before its reply, which is the promise. About 280 flushes for a transaction are a cost that is left to cut.

**Test.** The same one, on [the disk that takes time to sync](../strict-checks.md). It fails if 10 s pass with no new row while the site is up, where it had allowed 120 s for every four rows.
