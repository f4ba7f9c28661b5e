# A message can overtake its sender's writes to a mounted file

**How it showed.** A producer appended a record to an open file, and enqueued its offset. The consumer read a short record: 30 to 41 of 200 with the storage server stalled
100 ms at a time, and 2 of 200 in one of four runs with no fault. Release 0.1.0 has it too. With `fsync` before the enqueue, none was short.

**Found by.** A tester of the clients.

**Cause.** A write on a mount returns once it has started, and a call to another server does not wait for it.

**Fix.** None. It is open, and we see none that keeps the other promises. Either the write or the enqueue would have to wait for the storage server.
If the enqueue waits, an absent storage server delays calls to the others, which P10 forbids. If every write waits, a thread that has written during
an outage cannot go on, and programs that rely on [the documented write](../docs/design/files.md#mounts) stop. We wrote no code for either.
`fsync` or `close` before the message gives the order, as on NFS.

**Test.** `tests/known_issues/message-overtakes-its-record.py`, which is expected to fail.
