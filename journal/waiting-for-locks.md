# A lock's waiters take turns

## Problem

Each release of a file lock answered every waiter, and all of them then asked for the lock, which is a write. So a turn cost more with each waiter.
The releaser's next request also overtook them, so some processes never got the lock.

## Options

| Option | Verdict |
|---|---|
| Grant the lock to the waiter in the release's own transaction | One round trip less. But the wait becomes a write, which a signal can no longer end at once, and a waiter on a dead machine would hold a lock that has no term |
| Answer only the oldest waiter | A waiter that never asks, as after a signal, strands the rest. Readers would go one at a time |
| Refuse a newcomer while anybody waits | A reader that waits behind a writer could deadlock with it, which Linux's would not |
| **Give a turn to each waiter that can succeed, in order, and let the turns lapse** | Nothing is stored, and no rule of safety changes: a turn only delays a grant, by at most 2 s |

When a turn lapses, all the waiters are woken, as they used to be. A rack's loss can leave dozens of dead waiters in the line, and they then cost one delay in all.

A call that does not wait ignores turns, because `EAGAIN` for a lock that nobody holds would be a false answer.

## Result

Processes on four nodes took turns at one `flock` for 20 s, on a host with a load of over 100 on 32 cores. There was one run of each.

| | Turns a second | CPU for a turn, ms | Turns of one process |
|---|--:|--:|--:|
| 4 processes, before | 182 | 6.6 | 247 to 1,186 |
| 4 processes, with turns | 212 | 5.2 | 1,060 to 1,064 |
| 200 processes, before | 56 | 22.7 | 0 to 23 |
| 200 processes, with turns | 175 | 4.9 | 17 to 18 |
