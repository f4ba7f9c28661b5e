# The test of clocks failed when it took over 5 s

**How it showed.** `test_clocks_never_go_back_and_replay_the_same_through_crashes` failed once in a full run of the tests. The program was right, but `run` had said
"it has been lost 8 times in a row: the host killed the process".

**Found by.** A full run of the tests.

**Cause.** The test's own. A command that has waited for 5 s says why its process is stuck, as the docs promise. The test kills the process eight times, and demanded
an empty standard error, which holds only if it ends sooner.

**Fix.** The test allows that one line, and no other. Its kills, workload and other checks are unchanged.

**Test.** That test itself.

**Cost.** None in the product.

**Second reader.** Approved the change by reading, and noted that its pattern allows the notice more than once.
