# A resumed process was granted its memory twice

**How it showed.** A cache that had grown until `malloc` failed at `--memory 200M` grew to 398 MiB right after a resume, and
was then parked for good.

**Found by.** The review of release 0.1.0.

**Cause.** Memory in use was what the host had resident, which leaves out the pages that a restore has yet to bring in.

**Fix.** `AddressSpace::used_bytes` counts those too.

**Test.** `test_the_memory_limit_holds_right_after_a_resume`.

**Cost.** None.

**Second reader.** Grew a program to its limit with and without a pause, beside shared memory, a child and a private
file, and after `free` and `madvise`. It got the same amount both ways.
