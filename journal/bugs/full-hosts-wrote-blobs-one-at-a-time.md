# Hosts that were short of cores fell behind with blobs

- **How it showed:** at full size, on hosts that were 8% idle, `site-restart` and `storm` broke P3 about 400 times each. Nineteen slow checkpoints in twenty had waited for replicas. Those replicas had 20 to 55 MB of blobs unwritten, on disks whose log took 10 to 130 ms for a write.
- **Found by:** a developer, in the logs of seeds 90104 and 90105.
- **Cause:** a quick disk got one write of blobs at a time, about 150 a second. The kernel's threads that carry a write are ordinary ones, so on a full host each write waited for a core, and the writer was busy all the time. The pace also took those waits for a slow disk, and rested. It allows for them by the loop's lateness, but a loop in the real-time class is never late.
- **Fix:** the store is told how long programs wait for a core. From 100 ms a second on, it gives the disk eight writes at once, and the pace allows for the wait. A node with no programs cannot measure that, so a disk that lags also gets eight, unless the log suffers.
- **Tests:** `WritePace.NorForThoseOfAFullHostWhoseLoopIsOnTime`, and `WritePace.WritesGoTogetherOnAFullHost…`. The gain itself shows only on real hosts.

## Measured

Two runs had 40 nodes on 20 virtual hosts of four cores, with 6,400 and 6,800 processes and no fault. All nodes changed their rule every 14 s, and the first 4 s of each phase are left out.
These are means over the seconds in which a node's programs waited over 500 ms for a core. Both runs were of `7280acf0` with the trial's switch added.

| Run | Rule | Seconds | The writer is busy; rests, ms a second | Blobs' lag, ms | A write of the log, ms | The oldest checkpoint at p90, s |
|---|---|--:|--:|--:|--:|--:|
| Seed 90110 | As before | 99 | 847; 114 | 799 | 41 | 13.0 |
| | The pace allows for the wait | 123 | 848; 20 | 398 | 13 | 7.8 |
| | No rests, and the largest batches | 241 | 992; 6 | 1,101 | 136 | 10.2 |
| Seed 90111 | As before | 271 | 685; 6 | 79 | 4 | 6.1 |
| | The pace allows for the wait | 257 | 737; 0 | 284 | 4 | 7.5 |
| | **That, and eight writes at once** | 179 | 469; 2 | 40 | 4 | 5.7 |

**Our first guess, that rests were the cause, was mostly wrong.** The allowance alone did better in one run and worse in the other, and dropping the pace made the log three times slower. The rule for a disk that lags was not part of the trial.
Neither run passed the checker. The first filled its disks of 8 GiB after 92 s, and so broke P3 456 times and gave `ENOSPC`, which spoils its later figures. The second broke P3 43 times, all within one spell of 5 s.
