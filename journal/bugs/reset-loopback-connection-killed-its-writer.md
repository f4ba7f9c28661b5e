# A reset loopback connection killed its writer

**How it showed.** A server within a program closed a TCP connection whose request it had not read. The client's next write raised `SIGPIPE`. On Linux it fails with `ECONNRESET`, and the client lives.

**Found by.** A tester of the speed work after 0.4.0, who compared 80 ways to end a connection with Linux.

**Cause.** Only reads reported the pending error, as with the `AF_UNIX` pair that [stands in for TCP](first-write-to-a-closed-loopback-peer-failed.md).

**Fix.** A write reports it too, once. One that has already sent some bytes leaves it to the next call.

**Test.** `Loopback.AResetIsReportedOnceAndWithoutASignalThroughCrashes`.

**Cost.** None. A connection that an earlier release made keeps the old behaviour.

**Failed attempts.** None.

**What stays.** After a write has drawn the reset, `poll` gives `POLLHUP` without `POLLERR`.
