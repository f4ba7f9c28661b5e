# Copies that flush together, and servers that start last

**Problem.** With replicated servers (ea28bcc6), no run at `box` settled. Phases of 2.2 s had a p99 of either 13 to 20 ms or 35 to 50 ms,
[whatever the scheduling](weights.md). And after a restart, the last probe was answered 0.4, 0.4 and 2.2 s after the last process was ready.

The figures below were taken at smaller scales, on 32 cores that other work kept at a load of 50 to 150. They show two causes. They do not show that `box` has no others.

## Flushes

We sampled the CPU by thread, in bins of 200 ms, with 5 machines, 665 processes and 33 servers. The threads that apply records used 0.1 cores or less,
but up to 1.1 for about half a second of every 3 s. That is about 12 core-ms for each server, so by our estimate 1.6 core-seconds at `box`, which has nine idle cores.
Each shard's summary came 3 s after its last, and all had begun together. So every copy of the site was flushed at once.

| Option | Verdict |
|---|---|
| A random first period | Shards fall in step again when load comes to an idle site |
| Each period shortened at random | More flushes, and they still bunch by chance |
| Each shard keeps to a point of the period that follows from its number | Chosen. It has no state and adds no flush. After a start or an early summary, one period is from 1.5 to 4.5 s |

Afterwards, with 10 machines, 500 processes and 50 servers, those threads used 0.1 to 0.4 cores in most bins and 0.7 at most, with no burst every 3 s.
They are about 4% of that run's CPU. The run did not settle, on that busy host.

It also showed a bug of the lab. Its live count took a rehearsal that was called off for the process's newest life, so 13 processes never again counted as running or drained.

**Wrong guesses.** The lab reads `smaps_rollup` only at the two ends of its steady phase. Slow calls did not coincide with its `perdure ps`, every 2 s.
Links have `TCP_NODELAY`. etcd does have a burst every 4 s, but of under 0.1 core-seconds.

## Starts

The threads that bring an owner's copy up to date and spawn its server ran at nice 0, among the replaying programs. They now take the server's -10,
which the child inherits. Also, a copy's first errand may be queued before its shard is won, behind those of the node's other copies. The owner now takes it out of that line.

We restarted 10 machines with 500 processes and 50 servers on eight of the cores, old and new in turn. The times run from a node's first owned shard to each of its servers' greetings.
The old build also lacked the servers' own priority, and the changes were not timed one by one.

| Build | Median, s | Last server, s | All processes running, s |
|---|---|---|---|
| 93d7dc0b | 0.69, 0.44, 0.92 | 1.64, 0.97, 2.34 | 3.7, 2.1, 4.8 |
| With these changes | 0.40, 0.50 | 0.83, 0.92 | 3.0, 5.7 |

The last column is too noisy to say what the programs pay.
