# Huge pages took sparse programs past their memory limit

**How it showed.** Five numpy workers that touched 3 MiB in all were parked under `--memory 1GiB`. So was a program that had taken its advice back with `MADV_NOHUGEPAGE`. Release 0.3.1 ran both.

**Found by.** A tester of release 0.4.0.

**Cause.** `MADV_HUGEPAGE` reached the host if the caller's own address space was within half of the limit, which is for all of them. `MADV_NOHUGEPAGE` never reached it.

**Fix.** All address spaces count, and so does the advised range if it is only reserved. Both kinds of advice reach the host.

Taking the advice out was the other option. On a busy machine, 30 passes over arrays of 72 MB took 1.1 to 1.4 s with it and 2.2 s without, in three runs each, so it stays.
A program that later maps more, or forks, keeps the huge pages that it asked for, as on Linux.

**Test.** `Limits.HugePagesAreNotUsedOnceWithdrawnOrBesideALargeParent`, `huge-pages-park-a-sparse-pool` and `withdrawn-huge-pages-park-a-program`.

**Cost.** A large pool's workers get small pages unless `--memory` is twice what they map together.
