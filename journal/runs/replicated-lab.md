# The lab's first runs with replicated servers

One host of 32 cores, with disks in memory and a load average of 30 to 300 from other work. So times mean little, and counts were taken under load.
Each row is one run, at `tiny` unless it says otherwise.

| Commit | Scenario | Servers | Verdict |
|---|---|---|---|
| `58e32a78` | `rack-loss` | pinned | Passed. Resume 0.59 s, full service 40.4 s: the rack was away for 40 s |
| `1cf7c66e` | `site-restart`, `rack-loss`, `rack-gone` | replicated | Passed. Full service 0.37, 0.65 and 0.64 s |
| About `1cf7c66e` | `storm`, `dark-rack`, `hiccup`, `crashes`, `full-disk`, `failed-sync`, `second-failure`, `old-disk` | replicated | Passed. `hiccup` moved no process and no server |
| The same | `two-racks` | replicated | Passed. Two racks of four leave no quorum, so full service waited for their return |
| The same | `random` for 600 s, seed 101 | replicated | Passed |
| Between that and `fd043371` | `random` for 600 s, seed 202 | replicated | Passed, with 560 false timeouts. Their cause was not shown. The slow calls point to `names-away` or a slowdown |
| `fd043371` | `names-away`, `cut-between-racks`; `late-names` at `ten` | replicated | Passed, with no false timeout |
| `fd043371` | `late-machines` at `ten` | replicated | Passed, with 4,970 timeouts. None counts as false, since three racks were away, and a server whose shard has no quorum does not run |
| `5cb95565` | `dark-rack` | pinned | Passed. The earlier breaks of P3, P7 and P11 did not recur in either mode, and are still unexplained |
| `5cb95565` | `random` for 600 s | pinned | **P10 broken** 1,370 times: "plan-11 call 3357 (append on storage-0, handle 116) ended 47.3 s after it could have". Two servers answered nobody through a cut between their rack and another |
| `fd043371` | `full-disks` of `test_lab.py` | pinned | **No verdict.** A running ledger whose disk had just filled condemned its own folder: "process … is at write 5 of its handle 2, but only 3 are here" |
| About `3a1c4c74` | `cut-between-racks`, seed 11 | pinned | Passed, with no timeout. The run does not show whether a server was cut off from its shard's owner |
| The same | `random` for 420 s on seven racks, seed 31 | replicated | Passed, with no false timeout |
| `f4d2090b` | `random` for 600 s, seed 202 | replicated | Passed, with no false timeout |
| `f4d2090b` | A rack is drained, and then two racks are cut apart for 40 s; seeds 1 to 6 | pinned | All passed, with no timeout. With seed 5 the drain had put a volume shard of that rack beyond the cut |
| `f4d2090b` | `late-machines` at `ten` | replicated | Passed, with 5,236 timeouts. None was on [a server that answered other calls](../false-timeouts.md#what-the-checker-excused) |

Changes for both failures followed: `de6b0cae`, and the one in [this note](../bugs/write-passes-a-held-refusal.md).

With every disk 150 ms slower, **P13 broke** 461 times before `d0fb7350`, and held after it. The later run still **broke P9** 82 times, and had 10,553 false timeouts. Both [have been mended](../false-timeouts.md#slow-disks).

## Cost

Five machines in five racks, with 665 processes and 34 servers, at `fd043371`. One run each.

| | Replicated | Pinned |
|---|--:|--:|
| CPU for each call, µs: nodes and servers | 686 + 176 = 862 | 646 + 359 = 1,005 |
| Written for each node, MB/s: nodes and servers | 38.9 + 2.2 = 41.0 | 30.1 + 4.4 = 34.5 |
| Sent by each machine, MB/s | 20.7 | 18.1 |
| Median and p99 latency, ms. The host was busier in the first run | 68, 424 | 13, 105 |
