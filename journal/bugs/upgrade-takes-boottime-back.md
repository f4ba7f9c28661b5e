# An upgrade took `CLOCK_BOOTTIME` back

**How it showed.** After one outage of 6 s, a reading that the old program had journalled was 6 s in the new one's future.

**Found by.** A tester of the emulated kernel. Release 0.1.0 has it too.

**Cause.** That clock is running time and time away, and a successor got only the first.

**Fix.** A checkpoint has the clock's lead, and the successor's first log entry adds the time between the two programs to that. It is in the log, so a start on a node of release 0.1.0 replays as it ran.

**Test.** `test_the_boot_clock_keeps_past_outages_through_upgrades`.

**Cost.** None that was seen. When an upgrade is undone, the old program's `CLOCK_MONOTONIC` is still behind the last reading of the new one. The trial is an outage to it, and must use none of its timeouts.

**Failed attempts.** None.

**Second reader.** A tester upgraded a logged and a parallel program three times each, between outages, also when they had begun under release 0.1.0.
The clock never went back, kept step with the wall clock, and no sleep or timer on it ended early.
