# A background worker was killed by SIGSTOP, or by its upgrade

**How it showed.** A worker whose first process had ended was sent SIGSTOP, and was killed. A parallel one was killed at its upgrade point, and no new program started. So was one in `pause`. All commands gave 0.

**Found by.** A tester who checked clients' records against the promises.

**Cause.** Once the first process has ended, those that wait only for each other are ended. That test knew only of timers and calls.

**Fix.** It also spares an image with a process that an operator has stopped, a thread at an upgrade point, a wait for SIGHUP, SIGUSR1 or SIGUSR2, or an open `/perdure/resumed` (`src/kernel/deadlock.cc`).

**Test.** `Aftermath.OneThatAnOperatorHasStoppedWaitsToBeContinued`, `Aftermath.ADaemonMayWaitForAnOperatorsSignal`, `test_a_daemon_takes_its_signal_and_is_then_upgraded`.

**Cost.** Such a leftover keeps its job running until it is signalled, as on Linux.

**Failed attempts.** None.
