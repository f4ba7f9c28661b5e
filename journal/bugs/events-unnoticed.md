# Signals, resumes and released locks went unnoticed

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A Python service with a worker thread ignored `SIGTERM` | The handler ran in whichever thread was served first, and Python acts only in the main one | The first thread takes it unless it blocks it, as on Linux | `Threads.TheFirstOneHandlesASignalToItsProcess` |
| A thread in `sigwait`, or on a signalfd or `/perdure/resumed`, never woke beside one that computed | None of these was a reason to pre-empt | The schedule notes how many resumes and pending signals it last served | `Threads.OneThatComputesMakesWay*` |
| A child's lock on a mount stayed held while its parent computed | The unlock waits for the child's last write, and nothing acted on that answer | The parent hears of the exit after that write, and such an answer pre-empts | `test_a_childs_lock_is_free_while_its_parent_computes` |
| A waiter for a robust mutex in shared memory waited for ever after its owner ran `exec` | The list of mutexes was read after the new program had replaced the memory | `SharedMutexes` notes them beforehand | `Small/Program.BehavesAsOnLinuxThroughCrashes/sharing` |

**Found by.** The review of release 0.1.0.

**Cost.** Each such pre-emption needs a checkpoint. That was not measured.

**Second reader.** Sent `SIGTERM` with the first thread ended, computing, masked or in five kinds of wait. Its handler
ran, except while that thread waited for a dead ledger. Beside a computing thread, `sigtimedwait` and a signalfd woke,
also after a crash. A robust mutex was right after `exec`, a failed `exec` and `SIGKILL`. All ran with and without
`--parallel`. A child's lock was not tried.
