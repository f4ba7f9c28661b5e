# Who waits for a core

**Problem.** A write queues for a core about nine times, and meets other programs' bursts of 2 ms. A replicated server is its node's child, with the weight of any one program.

**Method.** Whole runs differ by more than any of these changes, so we flipped them inside a run, in random order, for 2.5 s each. The commit
"Try ways of scheduling inside one run of the lab" has the script. Six runs at `box` on 4debf289, with replicated servers and disks in memory, gave twelve phases of each.
The host had 32 cores and ran nothing else. Between 22 and 25 cores were busy in every row.

| Change | p50, ms | p99, median of the phases | Its range |
|---|--:|--:|---|
| None | 6.7 | 45 | 19 to 77 |
| A commit waits 1 ms for company, not 3 | 6.2 | 38 | 18 to 70 |
| Servers' threads at nice -10 | 6.3 | 41 | 16 to 78 |
| Programs in `SCHED_OTHER`, with slices of 100 µs | 6.2 | 38 | 20 to 78 |
| Programs at nice 5 | 6.1 | 41 | 25 to 141 |
| The servers and `SCHED_OTHER` | 6.2 | 39 | 20 to 102 |
| Those and the wait | 5.7 | 23 | 13 to 138 |
| All four | 5.7 | 42 | 13 to 63 |

Alone, each change is within the noise. Together the first three did best, as in an earlier trial on 0.2.0, but the last row shows how little twelve phases prove. Most phases have a p99 of 35 ms or more whatever the scheduling,
so that has another cause.

**Choice.** Only the servers' weight, which costs nothing. In `tests/store/traffic_test.cc` the shorter wait takes a record from under 2.1 messages to 2.9, and packets are dear
on separate hosts, where it has not been tried. Programs stay in `SCHED_BATCH` until it is known what the other class costs one that makes a system call every few
microseconds, and a node that has no privilege.

**Wrong guess.** We expected that lowering the programs would do as much as raising the servers, with no privilege. It did nothing: a program that has its answer needs a core too.

[Later](call-path.md) we found that the servers' weight had no effect, since each had a session of its own.
