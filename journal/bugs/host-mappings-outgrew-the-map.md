# The host's mappings differed from the map

**How it showed.** A process with 24,000 regions never resumed. One that opened and closed 40,000 slots of a reservation was lost again and
again. A `--parallel` one was parked when its child grew a shared file.

**Found by.** An outside tester of replay.

**Cause.** A lazy restore guards the middle of a region, which makes three of the host's mappings. A slot that had been writable stayed
tracked, so Linux could not join it with its neighbours. A change to a running process's map reaches the host only at its next stop, so a
new page gave `SIGBUS`.

**Fix.** A process with over 16,000 regions is restored in full at once. Anonymous memory is tracked from when it is mapped. A `SIGBUS` on a
page that the map allows is tried again once, after the waiting changes.

**Test.** `tests/e2e/test_regions.py`.

**Cost.** Such a large restore is not lazy. Each anonymous mapping that is not writable costs one more `ioctl`.

**Failed attempts.** None.

**Since fixed.** A running `--parallel` process got no `SIGBUS` beyond a shared file's new, shorter end until its next stop. A truncation now halts it first, which `parallel-mapping-outlives-a-truncation` shows.
