# A starved node took every process for slow, and stalled some for seconds

**How it showed.** Four nodes with 620 processes ran on four cores beside much other work. Hardly any of their jobs counted as quick. Calls ended up to 40 s late, and checkpoints were 16 s apart.
In another such run, spare threads did 70% of a loop's work.

**Found by.** A developer, from counters in a trial of the loop.

**Cause.** The watchdog leaves a job behind once it has overstayed, also if it has only lost its core, and it gave that thread a program's priority. The job then slept for the loop's lock.
That sleep counted as blocking, which made its strand slow. A slow strand is left behind after 0.5 ms and not 5, so it stayed slow. And while any quick job waited, slow strands got one job in a slice.

**Fix.** Sleeps for the loop's lock do not count. A thread is demoted only once it has computed, or after 50 ms. A slow strand's job that is only waiting for a core gets as long as a quick one's. Slow strands get a slice of their own.

**Test.** `StrandTest.AWaitForTheLoopsLockIsNoSleepOfTheJobs`. Two labs of 440 processes also ran at once, on two cores each. The old build broke P3 1,785 times, with a p99 of 7.4 s. The new one kept every promise, with 4.4 s.
That is one pair, and the other work on their cores may have differed. A second run of the new build broke P3 142 times, so the fix does not make that load safe.

**Cost.** One more system call for each job of a slow strand. A job that computes for long keeps the loop's priority for 2 ms more, the first time.
