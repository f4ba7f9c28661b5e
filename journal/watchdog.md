# A watchdog, and last words, for every part

**Problem.** One node in about 6,000 starts fell silent, and a storage server once ended with an empty log. Neither left anything to diagnose,
and neither cause is known. This makes the next one explain itself. It does not mend them.

**How a part could end with an empty log.** Any signal's default action said nothing. So did an orderly stop, and a part logged nothing
before it had registered. Now a part logs each signal that ends it with the sender, and its stop.
SIGKILL, a power cut and a full disk leave no words, so `part.json` has one byte for the ending. It is written in place, from a signal's handler too.
If it is still unset, `status` says so, and tells a kill from a reboot by the boot's ID. So does the next `up`, in the log.
The part itself did that at first, which put the line into each of `up`'s errors, and before the `registered` that scripts wait for.

**Stacks.**

| Option | Why not, or why |
|---|---|
| `std::stacktrace` | It allocates as it captures, so no signal's handler may use it |
| Abseil's symbolizer | Safe in a handler, but one more package for every author of a server, and no line numbers |
| A helper that traces the part, as `gdb` does | Yama forbids it by default, and it needs a second process for each part |
| libbacktrace | Chosen. It comes with g++, captures with no allocation, and gives lines and inlined calls from `-g1` |

Demangling does allocate. So a crash logs its addresses first, and an alarm ends it after 10 s in any case. The other threads run on meanwhile, as they would beside a slow one.

**When it aborts.** A restart mends a deadlock, but only costs more on a stalled disk, and with no supervisor it turns a hang into an outage. Such a part [now starts over by itself](bugs/hung-part-stayed-so.md).

- It counts its own looks, one a second, and not the time. So a freeze of any length counts as one.
- State `D` is not enough to show a disk: a wait on FUSE is an ordinary sleep. So it reads each thread's system call, and takes any that is not
  a known wait for a thread, the network or the time as held from outside. Such a thread is not signalled either, since FUSE may then fail its sync.
- A start may read for minutes, so outside the loop it only logs.
- `INVOCATION_ID` is inherited by whatever a service starts, even a terminal. `SYSTEMD_EXEC_PID` names the one process that systemd restarts.
- systemd's own `WatchdogSec` was rejected: it cannot tell a freeze or a stalled disk from a hang.

**A lead, not followed.** The first dump of a real node showed its loop waiting inside `pthread_cond_signal`, for a worker to wake. That wait was brief. If a silent
node's stacks end there, look at the C library's condition variables first.

**Cost.** One more thread in each part, and two wake-ups a second. It was not measured.

**Not covered.** etcd, which logs its own panics. A server's batch that hangs on its worker is logged, but never aborted, as an author's operation may take any time.

**A second reading** found no way in which it ends a frozen or stalled part, and [one fault](bugs/interrupted-answer-to-a-stub.md) that its signals could bring out.

- A node and two servers ran as if under systemd while their file system was frozen for 80 s, and one server was stopped too. One loop stood still for 79 s. None ended, and the program's file was whole.
- Stubs start in their own process group with every signal blocked, and `posix_spawn` runs no handler in the child. Three threaded programs saw no signal, mask or `EINTR` while the parts' threads got 3.5 million.
- The lab's `steady` at `tiny` kept every promise, with no timeout, while its parts were asked for their stacks 989 times.
- Left: SIGUSR1 itself may land on a thread that waits on FUSE. A unit of one's own with no `Restart=` counts as a supervisor. After a crash the other threads run for up to 10 s, which is safe unless memory was spoiled.

**The lead, by reading.** glibc's bug 25847 can lose a `pthread_cond_signal`, and [has hung other programs](https://github.com/oxcaml/oxcaml/pull/787). When the node fell silent, each `ThreadPool` had one condition variable for all its threads.
Since 1fc6d552 each thread has its own. That may have removed the cause, but nothing shows it. The storage server's `Syncer` still shares one.
