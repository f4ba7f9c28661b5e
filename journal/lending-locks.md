# A server that makes a holder's change holds its lock meanwhile

## The problem

A holder locks a file on one storage server and writes on a second. The lock's server confirmed the lock when the write was sent. If that server then died, a program of the host could take the lock and do its work, and the write landed afterwards.
A run under faults lost one update so in about 860 kills. Freezing the second server makes it happen every time.

There were two causes. The kernel's lock ended with a process that was not the one writing. And a change was judged when it started, however late it landed: from a socket's queue, after its caller's resume, or in a start's redo.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The second server checks the holder's sights just before it writes | Not enough. The host reads 5, the check passes, the holder's 6 lands, and the host writes 6. A read leaves no trace |
| It checks that the lock's server is alive | A commit lies between that check and the write, and a slow disk makes it long |
| A keeper process holds the locks through a crash | A kill of the whole site takes it too, so all the rest is still needed. And the host would wait for as long as the server is down |
| The second server holds the locks for the holder's whole visit | The same wait, and it is not told of an unlock |
| **It borrows the locks' descriptors for one change** | Chosen. The writer holds the lock while it writes, as on Linux |

## Choices within it

**A socket carries the descriptors.** `pidfd_getfd` would need no thread in the lender, but Yama forbids it between siblings.

**A change is sent back, not failed.** The image already made a change again after `ERESTART`, so a mere crash only delays it. That path had a bug, found by reading: a write that was sent back kept its offset, though another thread could use the cursor meanwhile.

**A start does not redo such a change.** It cannot ask the other server, so it sends it back too. A torn append is the exception: it has had its place since before the crash.

**A start waits for its old loans.** Otherwise it finds its own lock taken, and revokes the holder. The price is that a server cannot start while another is frozen in the middle of a batch with its locks.

## What has no fix

No descriptor crosses to another host. There a proof counts for 250 ms, which stops a change that waited out a freeze, an outage or a lease's term, but is no guarantee.
A call through the client library is sent once and keeps its order, so it cannot be sent back, and a ledger in PostgreSQL can hold no file lock.
Both happen to any program on Linux: if it is killed under `flock`, a request that it has already sent to an NFS server or a database lands after the lock is free.

## Results

Eight holders each added to a count on the second server. The lock's server was killed 300 times a run. Half of the times the second was frozen first, and a quarter it was killed too. The host added one to each count whenever it got the lock.

| | Holders' adds | Lost updates | `EIO` |
|---|--:|--:|--:|
| before | 87,902 | 343 | 411 |
| after, two runs | 72,658 and 74,760 | 0 | 846 in each |
| after, with no program on the host | 75,876 | 0 | 0 |

`models/lock_gaps.pml` had left out the host's work amid such a call. It now allows it, and fails without any of the four new rules.

A holder's change on another server costs one more exchange on a Unix socket for each batch. That was not timed.
