# A crash counted idle time as an outage

**How it showed.** A program with `--clock paused` waited 20 s for a signal, with no timer, and the site crashed. Its time of day had then advanced by only 0.4 s, and never caught up. With the default clock, `CLOCK_MONOTONIC` counted 5 s of a wait of 25 s, and the rest counts as time away.

**Found by.** A tester of the core, as a lead.

**Cause.** The shard logs running time only for a process that has a timer or the like. For any other, a resume takes all the time since its last record for the outage. A planned move writes a record, so only a crash does this.

**Fix.** The shard also logs the running time of every waiting process with `--clock paused`. With `--clock wall` no clock loses that time.

**Test.** `test_a_paused_clock_keeps_the_time_of_a_wait_with_no_timer`.

**Cost.** A shard with such a process writes a small record every 2 s while it is idle, as one with a sleeping process does.

**What remains.** With the default clock, the monotonic clock still loses the wait, and `away_s` includes it (`crash-counts-idle-time-as-an-outage`). The time of day is right, and no timeout fires early.
The same fix would work, but every shard with an idle process would then write to four disks every 2 s, for ever. A cheaper one would add the owner's clock to the record that keeps the retention clock, and so bound the error. Neither was built.

**Failed attempts.** None.
