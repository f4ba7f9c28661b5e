# What a timeout, a dropped call and a lease mean in the wrappers

**Problem.** In the C library a timeout gives up the wait and not the call. That is right for a
transfer, but the obvious `take(5s)` built on it would leave a call in flight that takes a message
later, with nobody to read it. The runtime also keeps every result until it is read, and allows 4,096.

**Options.** These were reasoned through, not measured.

- Return the pending call from every timed function. It is honest, but makes the common case clumsy.
- Cancel at the timeout and return at once. The cancel can lose the race, and the message with it.
- Cancel, then wait for the server's decision. `ETIMEDOUT` then means no effect, but the wait can
  outlast the timeout while the server is down.

**Choice.** The third for `take` ([for a second](bugs/take-outlasts-its-timeout.md)) and `dequeue`, and the first through `start_take`. A dropped call is
awaited. It is cancelled first only if it could wait for ever, since cancelling a dropped transfer
would let a race decide whether money moves.

**Python.** `perdure_finish` never gives `EINTR`, so a plain ctypes call would hold back Ctrl-C for as
long as a queue stays empty. Waiting in short slices would fix that, but would wake an idle process
and write to its log. The module waits in `poll` on the handle, which a signal does interrupt. ctypes
also keeps only the low 64 bits of an integer, so a transfer of 2^64 + 1 cents would have moved one
cent; the module checks the range.

**Leases** are not renewed by a background thread: it would keep the lease for a holder that is stuck.
