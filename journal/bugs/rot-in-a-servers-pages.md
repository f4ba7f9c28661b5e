# Rot in a server's database went unnoticed

**How it showed.** In a stopped ledger of over 32 MiB, a page's count of rows went from 1 to 0, and a key paid twice. No checksum covered the
completion records, the leases, a storage server's tables or an author's either.

**Found by.** The work on [the flipped count of rows](flipped-count-of-rows.md), whose check left large files alone.

**Cause.** SQLite has no checksums outside its log.

**Fix.** A VFS ends each page with a checksum of its bytes and number, and checks each read. One flipped bit is found by trial, and put right. An earlier fix had rejected that, since another SQLite that
checkpointed the file would leave them stale. So pages get theirs on the way into the log. SQLite has summed the frame by then, but its sum is linear,
and eight more bytes cancel the change. A file of 0.1.0 is checked whole and rewritten in place, in one transaction.

**Test.** `PageRot`, six of whose tests failed with the check switched off. `LedgerRot` and `QueueRot` now damage
their rows beneath a valid seal, so that they still reach the rows' own checksums.

**Cost.** 16 bytes and a hash for each page of 1,024; the time was not measured. A message with more than one damaged bit now stops its queue server, where it was set aside, until an operator runs `VACUUM`.
A change by hand needs that too. The first start on data of 0.1.0 reads and writes it all, and needs three times its size free, or else leaves it unsealed. A page that the disk left at an earlier version still passes.

**Failed attempts.** None. A new file could not be renamed into place, since a storage server takes that for a moved folder.

**Second reader.** A tester started data of 0.1.0 on an ext4 image and killed it or cut its power during and after the rewrite, in over 100 rounds, and
as often with a disk that was or became full. There were also over 80 rounds of such faults under load, 100 cuts of a first start, and six rounds with failed writes beneath the file system.
No folder was called damaged, and no confirmed transfer was lost. Another SQLite's backup, `VACUUM` and `VACUUM INTO` were accepted. A file of 1.2 GB started in 23 s, and
a reader that held a transaction delayed the rewrite by 10 s. Of 109 flipped bits in a crashed ledger's three files, each was refused or left the balance right.
One flipped bit in a message stopped the queue's server with "a record cannot be parsed", where it had served its other queues before.
Lone bits are put right since. `QueueRot` and `LedgerRot` flip one on the disk and demand the true answer, and `QueueRot` follows worse damage through the refusal and the `VACUUM`.
Another flipped one bit in each of 60 pages of a queue's file, one at each start, and every message was right. Of 150 flips in the first 100 bytes, 30 stopped the start with an error,
and none changed a message.
A third read the changed tests, without running them, and found them as strict. `LedgerRot` and `QueueRot` reseal the damaged page, so the rows' own checksums must still catch it,
and new tests demand the true answer after a raw flip. `InThePagesCountOfRows` now flips two bits, which the seal can catch alone. `ADatabaseWithNoSealsIsCheckedWholeBeforeItGetsThem`
keeps the one-bit case. The `VACUUM` in `test_formats` only lets its edit reach the same check of versions.
