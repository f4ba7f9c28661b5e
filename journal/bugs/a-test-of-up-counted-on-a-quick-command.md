# A test of `up` counted on a quick command

**How it showed.** `test_a_machine_of_a_large_site_that_is_down_asks_few_of_its_nodes` failed once under load. That run's output was not kept.

**Found by.** Delaying each `connect` by 80 ms with `strace`. The test then failed in 2 of 100 runs.

**Cause.** It wanted more than 10 nodes dialled. A command dials eight in a turn, and waits 0.5 s for its sample, so a slow one dials only eight of it. Those may include the five that it asks about the key.

**Fix.** The test wants more than the six that `up` dials without a sample. Its upper limit, which is what it is for, is unchanged.
