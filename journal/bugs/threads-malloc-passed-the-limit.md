# A thread's `malloc` passed the memory limit

**How it showed.** A thread filled buffers of 40 MiB until `malloc` failed. Under `--memory 256MiB`, release 0.4.0 gave it six. After [unreserved ranges could be opened](reserved-range-could-not-be-opened.md), it got a seventh and was parked.

**Found by.** A tester of the fixes after 0.4.0.

**Cause.** Only the first MiB of a request to open such a range counted. When `mmap` refuses a large block, glibc takes it from a thread's heap, which is an unreserved range of 64 MiB.

**Fix.** A request of up to 64 MiB counts in full.

**Test.** `Limits.AThreadsLargeAllocationFailsAtTheMemoryLimit`.

**Cost.** Near the limit, a small request can fail where a large one succeeds.

**Failed attempts.** None.
