# Bugs found in the kernel

- **CPython's `test_daemon_threads_shutdown_stderr_deadlock` never ended.** Turns end only at traps, and a thread that writes in a loop holds its lock at each of them, so the waiter starved. Now one futex wake in eight, picked by a hash, ends the turn. Test: `Turns.AThreadThatHoldsALockAtEveryTrapStarvesNobody`.
- **A thread that read standard input never woke while another computed.** Only answers to `perdure.h` calls asked for a pre-emption. Test: `Preemption.InputReachesItsReaderWhileAnotherThreadComputes`.
- **A robust mutex in shared memory stayed locked after its owner's process had ended.** The list was released only for a shared address space. Test: `Small/Program…/sharing`.
- **`timer_getoverrun` gave 0 on a loaded machine, in `test_replay.py`.** It told of the signal that was pending, not of the one last taken. Test: `Small/Program…/timers`.
- **CPython's `test_selectors` kept a node at full CPU for minutes.** It opens 65,000 sockets, and both the search for a free descriptor and `epoll_ctl` went through them all each time. Both now use an index. Test: `tools/cpython-tests test_selectors`.
- **A long-lived program could get a `SIGSEGV` that was not its own.** The end of a working-set survey sends the stub advice about the whole address space, which was taken for a change of its mappings. So the pages that were barred for `cpuid` and `rdtsc` were forgotten, and stayed barred. It was found by reading, half an hour after the two features met. Test: `Traps.AdviceAboutPagesLeavesThemBarred`.
