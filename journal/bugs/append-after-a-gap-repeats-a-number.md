# Two invoices got one number after a gap

**How it showed.** Under a lock, a writer numbered its record by `fstat`'s size. The host did the same while the server was down. Both appended number 2.

**Found by.** An outside tester of pinned storage, by reading the code.

**Cause.** The `fstat` of a write-only file [was no sight](../holders-read-sets.md), since every runtime makes one as it opens a log.

**Fix.** The size counts from that `fstat` until the holder's next append is confirmed.

**Test.** `Holder.ButNotBetweenBeingToldItsSizeAndItsNextAppend`.

**Cost.** A holder that has opened a shared log, and not yet written to it, loses its lock if the host appends in a gap. Still open: one that numbers several appends by a single `fstat`.

**Failed attempts.** Rejected: counting the size for good. A daemon that holds a lock and shares a log would fail at every crash.
