# The lab's checker reported a timeout that had had its allowance

**How it showed.** `storm` at `tiny` broke P12: seven probes "timed out when its process had been up for 1.942 s" of 2 s.

**Found by.** A full run of the tests, in which the lint shared the machine.

**Cause.** The checker began a resumed life at the stamp of the step before its resume. The recorder had accepted that life's connection
late, so the stamp was of its reading, 59 ms after the life had started the probes. They timed out 2.001 s after their start.

**Fix.** Where that stamp is known to be late, the life begins at the last time at which it had yet to connect. That moved three lives
of the run, by 32 to 104 ms. The allowance and the slack are unchanged.

**Test.** The record of that run, which now passes, and `ALifeThatWasStampedLateMayHaveRunFromItsConnectionOn`, which fails without the fix.
A timeout that is early even by the time of the connection is still reported.

**Cost.** None.

**Failed attempts.** Counting all the time within one life would miss a clock that jumps just after a resume. Going by equal stamps
would still give false reports.

**Second reader.** Two readers found those two faults, by reading. The rule above is the second one's.
