# One server's large writes held up its shard's busy servers

**How it showed.** It was a stated limit: a large write travels as a blob, and the shard's other servers were said to wait behind that. In `storm` at full size, the late calls went to the busiest storage server.

**Found by.** A reading of the limits of release 0.4.0, and then the simulator.

**Cause.** Not the blob. It is already sent as urgent, and its record is appended only once a quorum has it. With blobs that never reach one member, or two, the other server does not pause.
But large writes soon fill the shard's log to its limit of 64 MiB. Every server with over 1 MiB there then waited for the next trim, which waits up to 5 s for a slow member. A server with 2,000 calls a second has that much within a second.
In the simulator such a neighbour paused for 1.7 s.

`storm` has no write of over 64 KiB, so this does not explain it. [The priority of a busy server's thread](../late-servers.md) may.

**Fix.** Past the limit, a server goes on if another has over twice as much in the log, until the log has twice the limit.

**Test.** `LargeWrites.NorABusyOneWhileTheyFillTheLog`, which failed, and the other three of that suite.

**Cost.** A shard's log may reach 128 MiB, though not on a disk that is short of room.

**Left.** If a member fails while another still lacks a blob, the shard waits until that one has fetched it. Sending such a record in the log would end that wait, but would write every large write twice for as long as any member is slow.
