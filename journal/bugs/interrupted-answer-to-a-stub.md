# A signal to the node could leave a program waiting for ever

**How it would show.** A program stands still in a system call that the node has answered, until it is resumed. It was never seen on a running site.

**Found by.** A second reading of [the watchdog](../watchdog.md), which signals every thread for its stack.

**Cause.** `SECCOMP_IOCTL_NOTIF_SEND` waits interruptibly for the listener's lock, and then gives `EINTR` even under `SA_RESTART`. The node took any failure
to mean a dead or frozen stub, which rings again. This one does not. A stop of the node could do the same, so release 0.2.0 has the fault too.

**Fix.** The answer is sent again, as is the grant of a new thread.

**Test.** `DoorbellTest.AProgramGoesOnThoughASignalInterruptsTheNodesAnswer` plants the error, and failed before. 3.5 million real signals to a busy site's threads did not
strike, since the lock must be held at that moment.
