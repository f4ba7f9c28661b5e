# On slow disks a flush was put off until its copy passed for stalled

**How it showed.** With every disk at 700 ms for 40 s, owners handed volume shards on, since "a copy here has not been flushed for 10 s". The servers then restarted on disks that were as slow.

**Found by.** `crawling-disks` of `workloads/overload.toml` at `tiny`. CI does not run it.

**Cause.** [A primary's flush waits for a gap between records](../cheaper-servers.md), for up to 16 batches. On such disks that takes many seconds.

**Fix.** It also waits for 250 ms at most.

| Build | Runs | Hand-overs | Breaks of P9 | False timeouts |
|---|--:|--:|--:|--:|
| Before flushes were put off | 3 | 0 | 0 to 16 | 0 |
| For up to 16 batches | 4 | 2 to 4 | 51 to 383 | 0 to 46 |
| The same, with the log written through the page cache | 2 | 6 to 8 | 369 to 521 | 0 to 65 |
| **For up to 16 batches or 250 ms** | 3 | 0 to 1 | 0 | 0 |

**Test.** Only that scenario, with seeds 1 to 3. **Cost.** None in the cost budget.
