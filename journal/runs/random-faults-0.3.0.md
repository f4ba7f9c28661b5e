# Random faults before release 0.3.0

**Both runs failed, and no run of an hour was made.** Each was 20 minutes of `random` from `workloads/faults.toml`, at `small`, with seed 18650 and disks in memory.
The first shared its 14 cores with other work. The second had them nearly to itself, on a host whose other cores were overloaded.

| Violations | `d056e9a7` | `9e8caa25` | The second run's first violation |
|---|--:|--:|---|
| P3 | 402 | 80 | plan-11 had no checkpoint for 11.1 s of fault-free running |
| P5 | 28 | 0 | |
| P9 | 6,129 | 0 | |
| P10 | 86,200 | 268 | plan-7 call 380 ended 30.7 s after it could have, with its server running |
| P12 | 114,124 | 0 | |
| P13 | 172 | 3 | plan-334 call 6595 (a transfer) was accepted under a lease, after its term |
| False timeouts | 208,103 | 0 | |

Neither run lost or repeated any of its 7.5 million calls or more. Between them came fixes for [slow and full disks](../call-path.md), for leases and for timeouts, and a stricter check of P13.
The load differed too, so the fixes' own share of the gain is not known.

## Open

- None of the second run's violations has been explained. By their numbers, most of the first late calls were made near the 30 s outage of every names replica.
- At its end the lab counted only 988 of the 1,000 processes as running, and then as drained, for a minute. No node logged a parked process, and P9 held. Either the count is wrong, or 12 processes were stuck.
