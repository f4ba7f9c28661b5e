# A timer's signal was lost if another had the same number

**How it showed.** Eight POSIX timers on `SIGALRM` fell due together, and the handler heard of one. A timer's signal was also lost behind one from `kill`, behind a full queue, and if the timer had the ID of a deleted one whose signal was pending.
A pending timer's signal outlived `execve`, `kill` of a real-time signal failed at a full queue, and edge-triggered epoll on a signalfd missed a second signal of the same number.

**Found by.** Two testers of release 0.4.0.

**Cause.** `enqueue` treated all senders alike. On Linux each timer owns its entry in the queue, and `kill` falls back to a pending bit.

**Fix.** Timers send through `send_timer_signal`, which neither merges nor refuses. It goes by the caller and not by `si_code`, since a program can forge that and could then grow the queue without bound.
A deleted timer keeps its ID while its signal is pending, which also bounds those entries. Old logs replay under the quirk `lossy_signal_queue`.

**Test.** `tests/kernel/programs/signal_queue.c`, which `like_linux_test.cc` compares with the host's kernel, `second-timer-on-a-signal-never-fires`, `timers-signal-outlives-exec` and `edge-triggered-signalfd-misses-a-signal`.

**Cost.** `timer_create` looks through the pending signals.

**Failed attempts.** None.
