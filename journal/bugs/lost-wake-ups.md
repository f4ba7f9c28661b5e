# Three wake-ups were lost

**How it showed.** A waiter hung for good if the one before it on a robust mutex was killed as it woke, or the one before it on a semaphore
was stopped. A sender of datagrams that used edge-triggered epoll never heard of room.

**Found by.** An outside tester of replay.

**Cause.** Only the death of a mutex's holder woke anybody. A stopped waiter kept its place in line. A reader gave an edge only to its own
peer, and a server has none.

**Fix.** A dying thread wakes a waiter for a free word on its robust list. Stopped waiters come last. A read or a close gives an edge to
every connected sender. Old logs replay by `quirk::lost_wake_ups`.

**Test.** `wake_ups` of `Program.BehavesAsOnLinuxThroughCrashes`.

**Cost.** A read of an `AF_UNIX` datagram visits the image's sockets.

**Failed attempts.** None.
