# An upgrade dropped the signal of a worker that had forked into the background

**How it showed.** It had blocked the signal until its next round. Its point counted, and neither program got the signal.

**Found by.** A tester who checked clients' records against the promises.

**Cause.** Only the first process was asked for pending signals, though they go to the others once that has ended.

**Fix.** The others are asked then.

**Test.** `test_a_daemon_takes_its_signal_and_is_then_upgraded`.

**Cost.** None.

**Failed attempts.** None.
