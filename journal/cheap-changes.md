# Five cheap changes to a node's cost, of which none was kept

## The problem

A node of 0.3.1 wrote 47 MB/s and took 1.3 ms of CPU for each call, and a full site had no headroom. A profile suggested several changes of a few lines each.

## How they were measured

Commit `315bf4e8` has each behind a letter of `PERDURE_TRIAL`. The load was `site-restart` at `small`, with the power back after 2 s, on 12 cores, which is as dense as `box` on 32. Disks were in memory.
Two runs went side by side on one machine of 32 cores, on the same seed: none with `s`, `l` with `c`, `t` with `tr`, and `slc` with `sltc`. The seeds were 71300 to 71302. The checker passed all 24 runs.

**The machine's own host was busy.** Its cores waited for the host for a fifth to a third as long as they ran, and less as time went on. So latencies follow the order of the runs, and only the two of a pair can be compared. Only the last pair ever settled, after 31 and 33 s.

| Change | Back, s | p50, ms | p99, ms | CPU for a call, µs | Sent, MB/s | Written, MB/s | Read, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|
| None | 2.39; 1.90; 2.22 | 121; 27; 33 | 605; 114; 200 | 1,469; 1,535; 1,556 | 17.9; 15.4; 15.9 | 39.5; 36.3; 37.1 | 20.6; 18.6; 19.4 |
| `s`: 24 spare log files | 1.78; 1.89; 2.21 | 142; 26; 33 | 1,715; 105; 226 | 1,523; 1,505; 1,540 | 16.9; 15.4; 15.4 | 37.8; 36.0; 36.1 | 20.6; 18.1; 18.8 |
| `l`: a partner is late after 10 ms | 2.82; 1.96; 2.18 | 53; 20; 26 | 287; 73; 118 | 1,522; 1,514; 1,545 | 16.5; 15.1; 15.4 | 38.5; 36.0; 35.5 | 20.1; 17.9; 16.7 |
| `c`: slow jobs judged by CPU time | 2.42; 1.87; 1.69 | 52; 23; 30 | 245; 92; 118 | 1,509; 1,518; 1,508 | 15.3; 15.2; 15.2 | 36.0; 36.6; 35.6 | 18.8; 19.7; 17.5 |
| `t`: less tidying | 2.74; 1.87; 2.25 | 34; 20; 34 | 146; 73; 1,339 | 1,560; 1,514; 1,521 | 15.4; 14.8; 16.5 | 35.6; 35.1; 36.4 | 16.9; 16.8; 14.0 |
| `tr`: that, and no recipes | 2.95; 2.15; 2.15 | 31; 19; 31 | 138; 75; 563 | 1,500; 1,460; 1,504 | 20.1; 19.2; 20.3 | 34.5; 34.0; 35.1 | 0.9; 0.8; 0.7 |
| `slc` | 1.65; 1.94; 1.33 | 27; 20; 9 | 117; 82; 39 | 1,500; 1,498; 1,443 | 15.4; 15.3; 15.0 | 36.7; 36.6; 36.9 | 20.0; 18.1; 19.8 |
| `sltc` | 2.19; 1.97; 1.53 | 25; 20; 9 | 110; 77; 40 | 1,471; 1,487; 1,442 | 14.7; 15.0; 14.5 | 35.0; 35.6; 36.2 | 16.8; 16.9; 18.4 |

## What each gains by itself

| Change | Gain | Cost | Verdict |
|---|---|---|---|
| 24 spare log files, not 3 | 0.3 to 1.7 MB/s less written in each pair | Up to 84 MiB more on disk. Spares past the third may take only 1/256 of the free space | Kept in `52ff408f`, and taken out again. `Bounds.ALongLogThatIsTrimmedLosesItsFilesAFewAtEachBatch` failed, since a trimmed log no longer gave its space back. Spares that expire when unused would keep both |
| Less tidying: 1.5 useless pages for each useful one, and 32 small blobs | 0.7 to 1.6 MB/s less written and 0.4 to 0.6 less sent, beside `slc` | Back 0.03 to 0.54 s later in each pair, even with disks in memory | Not kept: the restart is the main job |
| No recipes, with less tidying | 1.1 to 1.3 MB/s less written, 13 to 16 less read, and 1 to 4% less CPU | 3.8 to 4.7 MB/s more sent, which is a quarter | Not kept. It is worth another look on real disks, where the reads cost more |
| A partner is late only after 10 ms | None that shows | A slow partner costs each commit 10 ms | Not kept, and undecided |
| A job is slow only if its turn used 2 ms of CPU, or took 50 ms | Back sooner than `l` in each pair, by 0.09 to 0.49 s. No latency differs clearly | A job that blocks holds the loop for longer. That was not tried on slow disks | Not kept, and undecided |

It was a mistake to pair `l` with `c`, since neither then had a run with no change beside it. Both need a calm machine.

Writing the log directly was not built. Most of what it seemed to save was [accounting](true-counters.md), and the rest needs a submission that a slow disk cannot block, which belongs with a new commit path.

No change moved the CPU by more than the noise. Tuning will not reach 0.7 of it, or 30 MB/s: checkpoints and the two commits have to change.
