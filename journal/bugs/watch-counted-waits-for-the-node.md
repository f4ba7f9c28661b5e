# A watch counted the time for which the node kept the program waiting

**How it showed.** A failing program could pass its watch while it waited for a core, for disk room, for memory or behind a long log. A fleet's member that was started, and not upgraded, was watched by the monotonic clock alone.

**Found by.** A second reader of [an earlier fix](watch-passes-on-a-stalled-disk.md), by reading.

**Cause.** The watch gave back only the waits that it knew of, and kept its own count of stalls.

**Fix.** `node::Watch` serves upgrades and started members alike. It counts the node's running time, less each interval that ends with the program ready and not let run, and less the wait for a core that the host's `schedstat` gives. Neither has the limit of a minute that the older estimates have.

**Test.** `test_a_freeze_does_not_count_for_the_watch` covers the clock. The waits for a core and for room have no test of their own.

**Cost.** A watch begins at the first review that finds the program running, up to 0.25 s later than before. Each review reads one more file of `/proc`.

**Failed attempts.** None.
