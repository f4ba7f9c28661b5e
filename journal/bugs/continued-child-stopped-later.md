# A child that had been continued stopped later

**How it showed.** A child raised a blocked `SIGTSTP`, its parent sent `SIGCONT`, and the child stopped for good once it unblocked the signal.

**Found by.** A tester of release 0.4.0.

**Cause.** `SIGCONT` discarded stop signals only from the queue that it went to, and a stop signal discarded no `SIGCONT` until it took effect.

**Fix.** Each discards the other from the process and all its threads when it is sent, as in Linux's `prepare_signal`. A stopped process keeps a pending `SIGCONT`, since that is what continues it here. The quirk is `lingering_stops`.

**Test.** The random series in `tests/kernel/programs/signal_queue.c`, and `continued-child-stops-later`.

**Cost.** None.

**Failed attempts.** None.
