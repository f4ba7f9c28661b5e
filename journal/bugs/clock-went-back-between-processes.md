# A reused reading of the clock was earlier than another process's

**How it showed.** Under `--parallel`, a child stored `CLOCK_MONOTONIC` into shared memory, and its parent loaded that and then read the clock. 6.1 million of 18 million readings were the earlier. No release has this.

**Cause.** The stub's threads share their latest reading, but each address space has its own. Anything else that passes between two of them takes a trip to the node, which spoils that reading. Shared memory takes none.

**Fix.** In a parallel process, an address space that has mapped shared memory asks the host for every reading, as all did before.

**Test.** `test_clock_bursts.py`, whose program failed before with `--parallel`.
