# Verdicts for crowded and uneven machines

These are single runs of a build that [handed over without last checkpoints](../starved-processes.md), with each file's own seed and disks in memory.
The machine's 32 cores had a load of 150 to 330 from other work. So the verdicts count, and the times are no benchmarks. **The checker passed all three, with no timeout and no failed call.**

| Workload and scenario | Size | Back, s | p50; p99 before the fault, ms | p99 after, ms |
|---|---|--:|--:|--:|
| `uneven.toml`, `uneven` | `ten`, as in the file | nothing went down | 13; 178 | 155 |
| `uneven.toml`, `uneven-restart` | The same | 1.35 | 23; 203 | 124 |
| `crowded.toml`, `four` | 266 processes on three cores | 3.47 | 41; 333 | 540 |

`crowded.toml` asks for 532 processes on five cores, but their disks take over 10 GB. So it ran with half as many, and **has no verdict at its own size.** No run had a time to resume, since p99 never stayed within 50 ms.
