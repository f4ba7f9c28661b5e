# Replaying during the silence

## Problem

After a rack's loss the survivors do nothing for 550 ms, and then restore and replay all its processes at once. A shorter silence would turn a 300 ms stall into a failover.

## Options

| Option | Verdict |
|---|---|
| Standing warm copies of every process | Not built: they double the programs' memory and CPU |
| Only restore early, and replay after the election | Not built: it needs the same hand-over of a life, and leaves the replay |
| Restore and replay from 200 ms of silence | Chosen |

The hard part is where to stop. A tape goes live the moment it runs out, which may be inside a system call, and no call can be paused there. So a rehearsal stops before the step of the log's last entry.
The election then reads the log as it always did, and the rehearsed life is kept only if its batches are a prefix of those, byte for byte. So nothing rests on what the successor had guessed.

## Gain

The lab's `rack-gone` at `tiny`, with replicated servers, a warm-up of 8 s and disks in memory. Each pair ran at the same time, on 32 cores that were busy with other work. They are no benchmarks, and 30 processes on six survivors is a light case.

| Seed | The machine's load | Full service without, s | With, s |
|---|--:|--:|--:|
| 7101 | 31 | 0.641 | 0.580 |
| 7102 | 46 | 0.625 | 0.581 |
| 7103 | 175 | 0.889 | 0.698, but **P13 broke** |

With rehearsals every process had caught up by 0.57 s, where it took 0.62 to 0.88 s. A false alarm costs the successor the restores and up to 350 ms of replay, at most once in 30 s. That cost was not measured. `hiccup` caused no failover.

## What failed

- A process with a fresh checkpoint and no batches has an empty tape. When the adopted log added batches, that tape did not load them, and went live past committed work. `tests/call_sim` found it in its first run with rehearsals.
  The tape now asserts that it has used every batch. 2,000 further seeds passed, with 1,454 rehearsed lives.
- The lab's checker would have taken a dropped rehearsal for a failover. It now leaves out a life that its node ended, and that only repeated known steps with the right memory.
- The run that broke P13 had six transfers accepted under leases that had ended. Its record was not kept, and the same seed then passed. A build without rehearsals did the same, and
  [slow commits](bugs/slow-commits-lengthened-leases.md) are the likely cause.
