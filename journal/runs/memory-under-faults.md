# Memory under an hour of faults

On release 0.4.0, [an hour of `random` faults at `small`](targets-of-0.4.0.md#an-hour-of-faults) used 18% more memory in its last third than in its second. That run recorded only the sum.
These two sampled each part's anonymous memory every 15 s. Both ran at `tiny`, with disks in memory, on a host whose load was between 45 and 160.

```sh
perdure-lab run workloads/faults.toml --scale tiny --scenario random --mix-for 3600 --seed 7101 --out run-1
perdure-lab run workloads/faults.toml --scale tiny --scenario soak --mix-for 1620 --seed 7102 --out run-2
```

**The first, on `298c8190`, was flat** by the lab's rule: 400, 424 and 422 MiB. Every promise held in 2.6 million calls and 60 power cuts, with no false timeout. Parts restart often there, so the table compares those of the same age, 30 to 120 s.

| Median, MiB | First third | Second | Last |
|---|--:|--:|--:|
| A node | 18.8 | 20.5 | 20.8 |
| A node's servers and copies | 7.8 | 7.7 | 7.1 |
| A member of etcd | 28.3 | 29.6 | 34.5 |
| A replica of the name service | 3.8 | 3.8 | 3.7 |
| A coordinator | 3.8 | 3.7 | 3.8 |

Only etcd kept growing. It keeps an hour of history, which is the likely cause. Single nodes reached 113 MiB for a while, over five times their median, so a sum depends much on which faults a third has.

**The second, on `facf3d6d`, restarts no part, and was flat too:** 399, 425 and 437 MiB. From the fifth minute on, the eight nodes stayed between 177 and 188 MiB in all, and the servers between 99 and 118. etcd rose from 106 to 117 and stayed there.

So the growth did not repeat, and no cause is shown. `small` was not run again, since the host had no cores to spare. No script can show the issue.
