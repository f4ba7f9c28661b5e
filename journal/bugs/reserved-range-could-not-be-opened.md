# A range of `MAP_NORESERVE` could not be opened or grown

**How it showed.** Such a range may be larger than `--memory`. But `mprotect` and `mremap` gave `ENOMEM` for it, so an allocator that reserves first and opens later failed.

**Found by.** A tester of release 0.4.0.

**Cause.** Only `mmap` saw the flag.

**Fix.** It is one of a page's marks, which follow moves and forks and are saved. Ranges that an earlier release mapped have no mark (the quirk `forgotten_noreserve`).

**Test.** `Limits.AnUnreservedRangeMayBeOpenedAndGrownPastTheMemoryLimit`, and `reserved-range-cannot-be-opened`.

**Cost.** None.

**Failed attempts.** The first version checked nothing for such a range. By reading, a thread's `malloc` would then never have failed at the limit, since glibc reserves its heaps in this way. So the first MiB of each request still counts.
