# Six labs shared one disk

**How it showed.** Three lab tests broke P3 in CI, and one of them P12 too, though they had passed before on the same code. 120 processes
took 56 s to start, and the median call of another lab took 118 ms.

**Found by.** CI.

**Cause.** Inferred, since CI keeps no record. One lab of `mixed.toml` writes 1.8 GB as it starts, and then 50 MB/s in 2,800 writes a
second. Three of those ran at once, with three others, on a disk of a kind that gave `dd` 182 MB/s. So every machine had a slow disk, a
fault that no record showed, and the checker judged the run as one with no fault. With its disks in memory, the same lab passed at a load
average of 229, and started its processes in 5.4 s. So it was not short of cores.

**Fix.** The labs keep their disk images in memory. A power cut still shuts each file system down with no flush. `site-restart` and the
series with real cuts stay on the host's disk. No limit, step, workload or seed changed. The false timeouts on slow disks are the product's,
and belong to [false timeouts](../false-timeouts.md).

**Second reader.** Found it weaker, since the heaviest workload no longer met a real disk. As they advised, `site-restart` of `mixed.toml`
stays on the disk too, and the three labs there take turns.

**Test.** The labs themselves.

**Cost.** Up to 3 GB of memory for each lab. Most labs no longer see a real disk's delays, but for those that slow a disk on purpose.

**Failed attempts.** None.
