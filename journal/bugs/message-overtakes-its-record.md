# A message could overtake its sender's writes to a mounted file

**How it showed.** A producer appended a record to an open file, and enqueued its offset. The consumer read a short record: 30 to 41 of 200 with the storage server stalled
100 ms at a time, and 2 of 200 in one of four runs with no fault. Release 0.1.0 has it too. With `fsync` before the enqueue, none was short.

**Found by.** A tester of the clients.

**Cause.** A write on a mount returns once it has started, and a call to another server does not wait for it.

**Fix.** In a program with a grant, which alone can call another server, each write on a mount waits for its answer. So do `sendfile`, `copy_file_range` and `splice`.
The wait is that write's own, so an absent storage server still delays no call to another server, and no other thread. While the process has a handle open a failure is given at once, so a lost record is not announced either.

**Test.** `WriteBehind.AProgramThatMayCallOtherServersCannotAnnounceOneBeforeItsAnswer` and `NorOneThatHasFailedWhileItHadAHandle`, which both failed without the fix. The finder's script now exits with 0.
The outside check held for 120 s on one site (seed 23865; `server_away`, `failed_sync` and `stall_server_long`), `absent-server` included.

**Cost.** Large for small writes. In one run on a loaded machine, a program with a grant took 3.1 ms in place of 0.05 ms for each write of 100 bytes, 2.8 in place of 0.18 for 8 KiB, and 15 in place of 10 for 1 MiB.
With `--parallel` the small ones took 9 ms. Its thread also waits out an outage of the storage server at its first write. Programs with no grant are as before.
Logs of release 0.1.0 replay by their own rules. One that an unreleased build wrote before this fix can diverge, as the stored site of 0.2.0 did, so that was made again.

**Failed attempts.** Giving the failure at once in every program with a grant changed what one that calls no server sees, and failed `test_an_upgrade_that_would_lose_input_or_hide_a_failed_write_is_refused`.
Making the enqueue wait would cost far less, and was not built: an absent storage server would then delay calls to the others, which P10 forbids.

**Left open in 0.2.0.** With no grant, output can overtake a write, and nothing holds back a TCP connection either. Any program may use those. So either every write
of every program would wait, or an absent server would delay output and connections. Neither was built. `fsync` or `close` gives the order, as on NFS.

**Second reader.** Ten threads of a program with a grant and no handle used `write`, `pwrite`, `sendfile`, `copy_file_range` and `splice`, amid signals, stalls, checkpoints and crashes. No call failed or was short, and every file was exact,
also with `--parallel`. The same held when release 0.1.0 had begun the program, and was crashed (plainly, with writes in flight, or after a checkpoint) or stopped. `cp`, `dd`, `tar`, `sort` and SQLite gave what they give on Linux.
On a full disk, one thread with a handle was told of each failure at once, and lost nothing across a crash.

But threads that share a descriptor can still announce a lost record, and that was left open too. With three threads on a full disk, 75 to 83 of 300 lost writes returned success, in three runs. Before the fix 203 did.
So did 12 of 300 calls of `sendfile`, and 4 of 60 appends of 1.5 MB. None did with a file for each thread, with appends of 50 kB, or with `fsync` before the message.
By reading, the first thread's `warn_author` marks the other threads' losses as known too.

**Since then** [every write returns its own outcome](../write-outcomes.md), which ends both.
