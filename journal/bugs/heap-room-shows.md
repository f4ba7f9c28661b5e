# The room past a heap's end showed

**How it showed.** Once a heap had grown 64 times, `brk` zeroed a page that the program had mapped just past its end, where Linux refuses to grow.
And pages that it gave up and took again kept their `MADV_WIPEONFORK`, so a child saw zeros.

**Found by.** Reading, and then comparing with Linux, before the release.

**Cause.** The stub moves the end within pages that stay mapped. The program's own mapping there looked like more of them, and advice ends only with a mapping.

**Fix.** `mmap`, `munmap` and `mremap` first take away any room that they touch. The stub gets no heap whose top has advice.

**Test.** `Heap.ThatKeepsGrowingStopsAtAMappingJustPastItsEnd` and `Heap.ThatKeepsGrowingForgetsTheAdviceOnPagesThatItGaveUp`, which failed before.

**Left.** A program that lowers `RLIMIT_DATA` can still grow into the room that it has, which is 4 MiB at most.
