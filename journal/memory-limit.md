# What `--memory` counts

**Problem.** The limit counted every writable page that was mapped. A thread's stack is 8 MiB and a
fork doubles everything, so a hundred idle threads could not start under a limit of 64 MiB. The count of
touched pages cannot simply take its place: it differs between lives (a restore leaves out pages of
zeros), and a `malloc` that fails in one life and not in its replay is a divergence.

**Options.**

1. *Exempt stacks and `MAP_NORESERVE`.* It needs no log entry, but still refuses sparse arrays and forks.
2. *Never refuse, and park whoever touches too much.* Programs that size themselves by probing with
   `malloc`, and those that handle `bad_alloc`, would be parked where Linux gives them an error.
3. *Log the host's count*, but only once the mapped pages no longer fit.

**Choice.** The third, with parking behind it for a program that reserves first and touches later. A
program that stays below the limit, as nearly all do under the default 8 GiB, logs nothing for it.
