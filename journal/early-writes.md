# Letting a burst of writes return early

## Problem

Once [each write returned its own outcome](write-outcomes.md), small writes were 12 times slower than in 0.2.0. A `--parallel` process took a checkpoint for each, so `xz` went from 6.5 to 55 s.
A sequential reader also paid a round trip for each read.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| How a server promises room | It promises 4 MiB while 1 GiB is free, on a local file system with no quotas. A promised write waits if the disk has filled | `fallocate` past the end. Giving back the rest needs a truncation, which can cut off another program's append. A reserve file, whose room anybody may take once it is freed |
| Who waits for the answers | Every system call of the image, but for a list of those that stay inside it | Working out who may have heard of the write, as 0.2.0 did: each rule left a neighbour open. Holding calls at the gate: output and journals do not pass it |
| A promise that is broken, by a rebind or by a host's program during a crash | The process is killed, with the reason. Nothing has left it since the write | Failing a later call, by which time the program may have counted the write as done |
| Which writes | From the ninth in a row, with pauses under 5 ms | All: a slow logger gains nothing, and would be killed where it now gets `ESTALE` |
| Appends, and writes under a lock | One call each, as before | An append's offset is the server's word. A lock can be revoked, so no promise holds under it |
| Reading ahead | Up to 512 KiB, dropped at any news from outside, at a write to the file, and after 100 ms | Leases on a file's bytes, which the host's programs would not honour |

The price is that during a burst an absent storage server holds up all of that process's output, and not only the writing thread.

## Results

`tools/benchmark/files.py` at `664297e1` and on 0.2.0, in turn, on a 32-core AMD EPYC virtual machine with ext4 that ran nothing else. Its host was busy: the cores waited up to 15 s a run.
Each run of the new commit was cut off at 170 s, after these figures, and the next run may have had its idle site beside it. The four replicas shared the one disk.

| | 0.2.0 | Shared folder | Replicated |
|---|--:|--:|--:|
| Write 1 GiB by 8 KiB, s | 25.0; 29.9; 31.5 | 21.4; 29.5; 23.8 | 21.8; 28.7; 22.8 |
| Write 1 MB by 100 bytes, s | 7.8; 9.8; 7.8 | 0.82; 1.21; 0.76 | 0.73; 0.65; 0.73 |
| Copy 16 MiB on the mount by 8 KiB, s | 1.34; 2.17; 1.29 | 0.49; 0.74; 0.47 | 0.89; 0.74; 0.77 |
| Read 64 MiB by 8 KiB into `/dev/null`, s | 2.5; 3.2; 2.4 | 2.3; 2.7; 2.1 | 2.8; 2.9; 2.8 |
| `xz -T4` with `--parallel`, s. Natively 1.2 to 3.9 | 1.8; 2.6; 2.0 | **4.5; 5.4; 4.1** | **5.2; 4.2; 5.2** |
| A write followed by output, ms | 0.17; 0.12; 0.14 | **2.1; 2.4; 2.0** | **2.0; 2.0; 2.0** |
| An SQLite commit, ms. Natively 0.9 to 1.4 | 24; 36; 24 | **40; 65; 39** | **47; 49; 47** |

- The first two rows are early writes alone. What is left is the system call itself: a profile has a quarter of its samples in switches between the program and its node.
- The fourth row showed a mistake. A write to `/dev/null` counted as reaching outside, and dropped what was read ahead. With that mended, 1 MiB in reads of 4 KiB takes under 20 calls, and not 256. In one run each under a load of 400, that read went at 97 MB/s, and at 33 on 0.2.0.
- A write followed by output must wait, since that wait is what 0.2.0 wrongly left out.
- **SQLite misses its target of 8 times native, at about 40.** On tmpfs, under load, a commit still took 28 ms, so the cost is round trips and not syncs. By reading, a commit is 9 locks, 10 writes, 3 opens and removals, and
  about 14 reads and syncs, nearly all under a lock. Unlocking without waiting would save 4 of those. The cure is to delegate a locked file to its holder, which was not tried.

## A writer that computes

`xz` computes for about 15 ms between writes, so it never had a burst, and each of its reads ended one too. Only idle time now counts as a pause, and a read ends a burst only if it must wait for a write.
In one run each on a busy machine, `xz` spent 0.80 s off the CPU before, and 0.39 s after, of about 7 s. The price is that more programs are killed at a rebind, where they got `ESTALE`.
SQLite's later changes are in [their own entry](sqlite-on-mounts.md).
