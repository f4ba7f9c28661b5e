# Where calls wait behind a blocking dequeue

## Problem

A handle's calls apply in order and may be pipelined, and a blocking dequeue may wait for hours. The
reference load keeps about 10,000 of them in flight. Credits must bound a server's memory, but if a
waiting call held its credit, enough of them would block the enqueue that should wake them.

## Options

These were compared on paper; only the second was built.

1. **A queue for each handle at the server.** Calls behind a waiter either hold credit, which can
   deadlock, or do not, which lets one process park 4,096 calls of 1 MiB there. The queues also need
   rules for a new life or a new connection overtaking an old one's calls.
2. **Hold them in the client.** The server then has one first-in, first-out inbox, and at most one
   small waiting call for each handle. Credit returns when a message has been worked through.

## Choice

The second. It costs one round trip for each call that follows a waiting one on the same handle.
All other calls are still pipelined.

## Wrong guesses

- `END_PROCESS` was to free the process's records at once. Then a write whose reply was lost, and
  that is sent again after the ending, finds no record and runs twice. Now the ending is answered
  last, and only its settle frees anything.
- A client was to answer `ESTALE` when a capability's volume differed from its table's. A process that
  moves to a node with an older table would then lose good handles. The table now lists each name's
  former volumes, which is a fact that never becomes false.
