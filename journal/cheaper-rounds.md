# Cheaper rounds of the log

## The problem

At `box` a call cost 1,310 µs of CPU, and a write spent 10 ms in its two commits. A profile of five nodes with 133 processes each gave this, in µs for each call:

| Thread | µs | Of which |
|---|--:|---|
| The loop, in Linux | 284 | `send` 100, sleeping in epoll 65, `recv` 36, waking threads 25, the doorbell 17, being pre-empted 16 |
| The loop, in user code | 304 | the allocator 29, `memmove` 17. No class has over 7 |
| `log-sync` | 95 | `fdatasync` 42, sleeping and waking 32, `pwrite` 14 |

So the cost is still the number of hops. Only the log's thread could be removed whole.

All real figures are from a machine whose 32 cores were full of other work, with ext4 on loop devices in memory. Switches were flipped every 0.6 s inside one run, and the tables give medians.
**Nothing here ran at `box` or on a real disk under load, and the real latencies mean little.**

## Who submits the log's write

| Way | Loop and `log-sync`, µs a call, in three runs | `log-sync`'s sleeps a call | A write, µs: median; mean; p90 |
|---|--:|--:|--:|
| A thread, with a direct write and `fdatasync` | 615, 656, 620 | 2.0 | 168; 510; 1,180 |
| The same, with slices of 100 µs | 623 (third run) | 2.2 | 159; 436; 950 |
| **The loop, through AIO (chosen)** | 568, 596, 556 | 0.2 | 168; 693; 2,310 |

It saves 47 to 64 µs of a call. The step from buffered to direct writes was not measured by itself.

- **Its tail is longer on full cores.** A device with a write cache needs a flush, and a worker of the kernel's makes it, without the node's priority. Those workers' CPU is charged to nobody. By one profile it was 2 µs a write.
- **A submission [can block](bugs/slow-disks-silenced-nodes.md).** So it is a strand's job, and the watchdog moves the loop on. After a submission that has slept, the thread takes over for a hundred times as long. It made 10 to 20% of the writes for that reason.
  `crawling-disks` at `eight`, seed 1, had no failover, and `failed-sync` at `tiny` kept every promise.
- **A node takes about 60 ms longer to end,** also when it is killed, since Linux frees an AIO context only after a grace period. Its links close that much later. That was timed with a bare process.
- **io_uring** was not built again. Its results interrupt the thread that submitted, which may no longer run the loop. And a killed node's write could land after the next node had read the file.

## When a round leaves

A round left when its first record had waited 3 ms. For random arrivals, a count is the better trigger: it never waits after the last record, and needs no wake-up for a timer.
These are simulated (`Traffic.*`, with a commit of 2.3 ms and a record every 2 ms):

| A round leaves | Packets a record | Syncs | p50, p99, ms |
|---|--:|--:|--:|
| After 3 ms (before) | 1.85 | 1.01 | 5.0, 6.2 |
| After 2 ms | 2.26 | 1.23 | 4.3, 5.3 |
| After 1 ms | 2.90 | 1.61 | 3.5, 4.3 |
| With the records of 3 ms, or after 3 ms | 2.49 | 1.47 | 3.0, 6.1 |
| With those of 5 ms, or after 3 ms | 2.03 | 1.15 | 4.1, 6.1 |
| **With those of 2 ms and one commit, or after 3 ms (chosen)** | 2.08 | 1.20 | 3.9, 6.1 |

The last rule gives the first row's 1.88 packets when a commit takes 5.5 ms. So a crowded site pays nothing, and a calm one buys latency with its spare CPU.
In the joined simulation, whose commits take about 0.6 ms, the heavy load's mean call fell by about 0.6 ms. **It pays 34% more syncs, 16% more packets and 14% more wake-ups for that.**
In the lab, the records of 3 ms cost no CPU that showed, and those of 2 ms cost 18 µs a call.

**One deadline for both commits of a write** was not built. By arithmetic, both now wait long in under 2% of writes, so it would take a fraction of a millisecond off p99.
And if the first commit's own time counted, every server's record on a crowded site would begin a round of its own.

## Partners

A shard distrusted its partners for 50 ms after any lateness, and a commit was late after 10 ms at most. So 15 to 50% of commits went to all four members, and all did on a site that was slow throughout, which fed the slowness.
Each shard also had to find a slow partner out again and again.

Now the node keeps each peer's lateness, until its next timely answer, and the limit follows the usual commit up to 50 ms. A partner that is far slower than another follower for three windows of 0.5 s is left out for 15 s.
In the simulator, a partner that stands still for 20 ms of every 40 is left out within 2 s. The other nodes' worst commit is then under 7 ms, as it is with no fault.
Leaving one out is not free: each shard has another fourth member, so a round reaches more nodes. That is why one long stall changes nothing.

**Wrong guess:** the first test for slowness was twice the quickest follower's time and 2 ms. That partner passed it in every other window.

## Slow jobs

A job that took over 1 ms made its strand slow, even if it had only waited for a core. [The first trial](cheap-changes.md) read the thread's CPU time in each turn, and let a job block for 50 ms.
Now only a strand that has just had a long job is measured, so a calm node makes no system call for it. A job that sleeps and takes over 4 ms is still slow. A strand needs two long jobs to become slow, where one did.
Its gain by itself was not measured again.

## Spare files

A trim frees many files at once, and all but three were removed. The node now keeps three times as many as it began in the last 5 s, up to 24 and a 64th of its room, so they go once the log is quiet.
In the simulator, 16 MiB of records that are trimmed in bursts cost 21 MiB of writes, where they cost 46. The first trial measured 0.3 to 1.7 MB/s on a node for 24 spares. A start reads the header of each.

## Other loads

One run of each beside the commit before this work, on four machines, before the spares and with rounds of the records of 5 ms:

| Load | CPU for a call, µs | Packets | Written, MB/s | p50, ms |
|---|--:|--:|--:|--:|
| `chatty.toml` | 982, 855 | 7.3, 6.5 | 10.5, 10.7 | 7.0, 6.9 |
| `bulky.toml` | 2,660, 2,534 | 11.3, 11.6 | 35.7, 35.7 | 9.9, 8.3 |

## Not built

| Idea | What it could gain | Why not |
|---|---|---|
| Followers keep slices whole | Parsing slices and making entries take 8 µs a call | A slice holds about one entry |
| The heap on huge pages | 2 to 4% of the loop, by collapsing it in two nodes of five | It more than doubled a node's memory |
| The owner's own sync wakes nobody | By arithmetic, 0.3 sleeps and 7 µs a call | It needs a second bell, and a way back when that sync is the last |
| Frames padded to whole blocks | By arithmetic, 0.8 to 1.4 MB/s | A restart would read more, and padding repeats in stale sectors |
| Fewer calls to `ppoll` and `epoll` | About 8 µs of 5.8 calls | Those that do not sleep cost 1 to 2 µs each |
| A program wakes once for a call | | An open loop must wake for its deadline, and for the reply |
