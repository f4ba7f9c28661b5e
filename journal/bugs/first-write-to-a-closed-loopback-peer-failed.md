# The first write to a closed loopback peer raised SIGPIPE

**How it showed.** A child sent a request and a last line over TCP to its parent, which had answered and closed, or called `shutdown(SHUT_RD)`. The child died of `SIGPIPE` before it read the answer. On Linux it gets the answer.

**Found by.** A tester who compared programs with Linux.

**Cause.** A connection within a process is an `AF_UNIX` pair, whose sender learns at once that nobody reads. A TCP sender learns it only from the reset that its next bytes draw.

**Fix.** Such a pair now knows that it stands in for TCP. `SHUT_RD` tells the peer nothing. After a close with nothing unread, or `SHUT_RDWR`, the peer's first write succeeds and its second fails. `poll` gives `POLLHUP` only after that first write.

**Test.** The script `shutdown-of-reads-kills-the-loopback-peer`.

**Cost.** None. A connection that an earlier release made keeps the old behaviour.

**Failed attempts.** None.
