# One flipped bit changed a job

**How it showed.** A bit of a message was flipped in a stopped queue server's `server.db`, and a taker was given the changed body.

**Found by.** The work on [the same fault in a ledger](flipped-bit-in-a-ledger.md).

**Cause.** SQLite has no checksums outside its log.

**Fix.** Each message has a checksum of its ID, queue and body. One that fails it, or whose row is missing, is set aside when its turn
comes, so the rest of the queue goes on. A take that then finds nothing is undone, so a chore sets that message aside.

**Test.** `QueueRot`, whose three tests failed without the fix.

**Cost.** Up to 9 bytes a message, and one hash of its body at each write and each read from the disk; not measured. The queue's tables
are in format 3. Messages from 0.1.0 stay unchecked, as do the other tables, and what Redis holds.

**Failed attempts.** None.

**Second reader.** Changed a byte in the second of three messages. It was set aside, again after a `requeue`, and could be
discarded. The others came in order, as did messages from a real 0.1.0, an empty one among them.
