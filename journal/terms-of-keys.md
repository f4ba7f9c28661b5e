# Which clock ends a key's term

**The problem.** [Keys were dropped early](bugs/keys-expire-too-soon.md), because each stored its end by the wall clock.

| Option | Why, or why not |
|---|---|
| Erase once both the wall clock and running time allow it | Running time is never ahead of true time, so it is enough by itself. The wall clock would only add a way to keep keys for too long: a year, after a clock that was a year ahead |
| **The volume's running time alone** | Chosen. It is saved with each commit, and moves with the data in a failover, a backup and a conversion |
| Rewrite every key when the term changes | A client may have 20 million keys, and `queue keep` is one call |
| **Store the start, and index by queue** | Chosen. Each queue's oldest key is then the next to go, whatever the terms are |

An idle server saved no running time, so one that was restarted more often than its term would never have erased a key. It now commits once in each 32nd of the shortest term that has a finished key.

## Keys of format 6

They hold an expiry since 1970.

| Option | Why, or why not |
|---|---|
| Start every old key's term at the upgrade | Nothing would expire for a day, so a client that uses over half of its space would get 507 |
| Convert each expiry by the wall clock | It rewrites every row, and charges the keys for the upgrade's outage |
| **Read each expiry as a time of finishing, on a clock of the queue's own** | Chosen. That clock is running time plus an origin, which is set once, so that the last key has just finished. No row changes, and old keys leave at the pace at which they came |

If the term was lowered just before the upgrade, the last expiry is far ahead, and newer keys would seem old. So the origin is at most the wall time plus the term, and no key goes before its old expiry.
