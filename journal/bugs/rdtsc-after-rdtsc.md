# Two `rdtsc` in a row killed a program

**How it showed.** A loop of two adjacent `rdtsc` instructions ended with `SIGSEGV`.

**Found by.** Reading, before the release.

**Cause.** A thread that goes on inside a patch's jump faults, and is sent to the trampoline. The search for that patch took the first site within
four bytes, even one that had only been counted.

**Fix.** It skips sites with no patch.

**Test.** `Counters.CanBePatchedRightAfterOneThatIsNot`, which failed before.
