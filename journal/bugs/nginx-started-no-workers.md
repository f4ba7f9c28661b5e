# nginx started no workers

**How it showed.** nginx's master logged that `ioctl(FIOASYNC)` had failed, and ran on with no worker, so nothing was served.

**Cause.** The master sets `O_ASYNC` and an owner on its socket to each worker. Both were refused.

**Fix.** Pipes and Unix sockets send `SIGIO`, or the signal of `F_SETSIG` (`kernel/signals/io_signals.h`). Accepting the flag and sending nothing would have been enough for nginx, and would have left other programs waiting for ever.
TCP and UDP sockets still refuse it by name, since their events come from outside and would need a pre-emption.

**Test.** `IoSignals.ComeAsOnLinuxThroughCrashes` and `tests/e2e/test_nginx.py`.
