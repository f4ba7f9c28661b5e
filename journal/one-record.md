# One record for each call

## The problem

In release 0.1.0 a call had an entry in the call table, the gate's lane, the courier's `sent_` and `writes_`, the timeouts, the
session and the outbox. Each was a node of a tree. Its request was a tree of protobuf messages, and so was each log entry, which
then stayed in memory until the next checkpoint. Order on a handle, and a close's cancel, were decided in both the gate and the session.
No function stood out in a profile. The cost was cache misses.

## What was built

- The record (`calls::Rpc`, and `process::Call` around it) is linked into intrusive lists, and is used again with its buffers.
  The spare records belong to the thread and not to the process, since the node's last call is likelier to be cached than a process's.
- One gate, with one queue of what waits for a commit. Marks only rise, so that needs no tree. Its rules are now just those of
  `models/calls/sending.pml`, which had always treated the two halves as one.
- Entries are encoded as they are recorded, and a history keeps only those bytes.
- `tests/process/allocations_test.cc` counts no allocation from the table to the link and back. One remains for each batch, which the history keeps.

Self time of the nodes' loops in µs a call, from one `perf record -F 2000` of 12 s each, on five machines at 3,325 calls a second.
The host was shared and busy, and the later profiles include other changes, so the last row is a yardstick and no result.

| | Before | One record | Short queues inline, and the kernel's requests flat |
|---|--:|--:|--:|
| The call path's own functions | 43.4 | 35.3 | 27.6 |
| Its messages' generated code | 10.7 | 4.4 | 3.2 |
| The kernel's `Requests` and `ResultBatch` | 2.8 | 2.6 | 1.5 |
| libprotobuf, trees and `new`, which the store shares | 34.9 | 31.8 | 13.6 |
| The whole loop | 524 | 544 | 423 |

We expected the first row to fall by more than half at the first step. It fell by a fifth. What is left is about 1 µs in each function
that first touches an object: the handle, the known server, its positions in the shard, the channel. A call still reaches about ten
such objects, because they belong to four owners: the process, the shard, the server's channel and the node.

## Options that were not taken

Only the containers were measured. The rest were weighed on paper.

| Question | Chosen | Instead of |
|---|---|---|
| The table | A sorted `devector` of pointers: 57 ns to add one and drop the oldest at a depth of 4,000, and 82 ns at 100 (under ASan) | A sorted `vector`, at 283 ns at a depth of 100, and growing with it. A ring indexed by ID, which one waiting dequeue would stretch without bound |
| Log entries | One reused `Entry` for each kind, so a replay and a live run apply the same thing | Writing fields by hand, which could save at most the 3 µs of the second row |
| The record's end | At the logged reply. A settle is then a few numbers in the gate's queue | Keeping the record until the settle, though a settle stands for all of a handle's writes up to it |
| A handle's capability | A string | An inline `small_vector`, for which g++ 12 gives false warnings of an overread |

## Turns at a server

The outbox was one queue, so after an outage a new call waited behind every process's backlog. Turns by handle would be fairest, but
would let a lock on one handle overtake the close that freed it on another. So turns go by process. Strict priority for new calls
could starve a backlog, so the two alternate. Without a reserve of credit, a new call would still wait for a receipt.

## Settles

A settle that goes alone costs a message, its receipt, and a write at the server. After 5 s that never happens on a busy connection,
but a site with 1,470 servers has many on which calls are rarer. Small ones now wait a minute. A crash then loses more of them, but
the handle's next settle covers those. This was not measured at that size.

## Wrong turns

- A gated read that is cancelled is answered at once. The first sketch then let the next write on its handle leave, although a replay could
  have made the read again behind it. The lane now remembers where its latest read's result is.
- "A call that a full server turned away times out" first counted any refusal. A restarted server refuses a hello that names its last
  incarnation, so calls timed out while the name service was away. `NamesAway` in the simulator caught it.
