# SIGIO cut a blocking write short

**How it showed.** With `O_ASYNC` on a Unix stream socket, a blocking write of 1,000,000 bytes returned after 425,984. A blocked reader also got a `SIGIO` that Linux does not send.

**Found by.** A tester of release 0.4.0.

**Cause.** Each change from full to not full sent the signal. Linux sends it only after it has refused a write, and sends none for input while a reader sleeps on the socket.

**Fix.** For a stream, only a refused write marks the socket as lacking room. The mark is the flag that checkpoints already hold, so a converted process that waits for the signal still gets it.
A blocked read leaves a note in its thread's memo, which silences signals for input. Datagram sockets are as they were, since their writes are whole and Linux also arms them at a `poll`. The quirk is `eager_io_signals`.

**Test.** `IoSignals.AStreamTellsOfNothingThatABlockedCallWaitsFor`, and `sigio-cuts-a-blocking-write-short`.

**Cost.** A read or write that cannot go on looks through the watched files, of which there are usually none.

**Failed attempts.** None. The test does not compare with the host at each run, since by reading Linux clears both of its flags in a race with the waker.
