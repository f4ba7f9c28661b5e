# Jobs whose taker fails

**Problem.** A worker paid an invoice and then raised an exception before its `ack`. The message went back to
the head of the queue, and each of 20 workers paid it and died in turn.

## Who knows that something was changed

Only the node sees all of a process's effects, and only the queue can hold a message back.

| Option | Why not |
|---|---|
| A limit of deliveries alone | With a limit of 3 the invoice is still paid three times |
| Decide by the exit status | Python's shutdown, a `with` block and C++ unwinding all close the queue before the status exists. A worker that catches the error and exits with 0 has paid all the same |
| Tell the queue before the first change after each take | One more call and commit for every job |
| One flag for the process | A worker that has paid for job 1 and dies on receiving job 2 would have 2 set aside |
| **For each handle, the last take that came before a change, sent with the close or the ending** | Chosen. No further call or log entry, and one test of a flag for each write |

It travels beside the operation and not in it. In the operation it would have changed the fingerprint of a close,
so an older log would not have replayed.

A process that is ended without a replay has only fingerprints in its log. The marks could have been logged
with each change. Instead any write in that tail sets all of its messages aside, which errs on the safe side
in a case that already has an operator at hand.

The limit is 3 because each delivery of a bad job costs a worker, and small fleets have four.

## Writes that are still in the program's buffers

A C++ worker wrote its job to an `ofstream` and returned from `main`. The queue closed first, with nothing changed, so the
message went to the next worker, and then the stream was flushed.

| Option | Why not |
|---|---|
| `fflush(nullptr)` in the library's destructor | It misses C++ streams, and a plain `close` in C |
| Keep the message until the process ends | A process that closes the queue to give it back would hold it for good |
| Set it aside at every close | A worker that unwinds with nothing changed would need an operator |
| **Set it aside if a mounted file, a journal or a socket is open for writing at the close** | Chosen. With none open, nothing can be buffered for one |

A worker that closes the queue and only then opens something, or starts a call, is not covered. It has given the message back.

## A killed `queue dequeue`

No node reports a command's end. A signal handler misses `kill -9`, and a plain dequeue loses the message if
the write then fails. Tying the message to the connection would return it at each restart of the server, while
the command still prints it. So a command's take hangs on the standing lease that file locks already use.

## Opening balances

As rows of `entries` they would have shifted every transfer's ID, and those of existing ledgers could only
have gone at the end, after the transfers that spent them. They stay with their accounts, each with the ID of the
entry before it, and the command merges the two lists.

## New fields in replies

The first draft added the count of set-aside messages to the reply of `length`. The released Python package
builds a tuple of exactly two from that reply, so every running worker that asked would have raised. A keyed
transfer has an operation code of its own for the opposite reason: an older server would ignore a fourth string, and pay twice.

No timings were taken for any of these.
