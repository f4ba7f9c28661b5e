# A woken owner read from a replaced ledger

**How it showed.** One node of five was down, and a machine with another node and the ledger froze. A copy of the ledger was admitted, and a command emptied an account. The machine woke half a second before its network.
Shards that had had no quorum kept their owner, and about 25 reads that began after the payment showed the old balance, in committed output.

**Found by.** A tester of [the fences](woken-server-beside-its-copy.md).

**Cause.** A read waits for no commit, so nothing brought the fence to its owner first.

**Fix.** An owner begins reads only within 250 ms of asking a quorum, whose answer brings their fences. Otherwise it asks again first. And a server is admitted only 250 ms after the nodes have answered, unless every shard's owner is among them.

**Test.** `Inquiries.AnOwnerThatHasNotAnsweredIsGivenTimeToStopReading`, which fails without the wait. The owner's half has no test here: the tester's case, in network namespaces, failed before and passed six runs of six.

**Cost.** Up to four times a second, a shard's reads wait for one round trip to its members. Servers that start before every shard has an owner, as after a power cut, are admitted 250 ms later. Neither was measured.
It assumes that a frozen machine's monotonic clock runs on. An attach is not held.

**Failed attempts.** A limit of 1 s on the owner alone left 2 and 12 stale reads in two runs of three, since the copy was admitted within that second.

**Second reader.** Eight programs, two of them parallel, paid and read from three threads, on five nodes. Over four runs, nodes and servers were killed, frozen, drained and restarted some 120 times.
No read was stale, and each program finished. The case of the woken machine passed twice more. Reads with timeouts near the 250 ms were not tried.
