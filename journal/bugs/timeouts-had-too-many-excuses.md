# Timeouts fired in slow failovers and restores, and elsewhere never

**How it showed.** On slow disks a failover took over 4.5 s, and the calls that waited for it timed out. So did those of a site's restart on a starved test machine, 807 times.
But `take(timeout=60)` lasted 115 s if its server restarted at 55 s, and `take(timeout=2)` never ended while its server waited for the name service or for a stuck shard.

**Found by.** Testers of storms and of the promises, and the lab's checker in CI.

**Cause.** A node guessed from silence whether a replicated server would come back, and each excuse started the whole count again.

**Fix.** [One account for each call](../false-timeouts.md#one-account-and-the-shards-word), and a bound on each grace. A replicated server is taken for down only when its shard says so, or after 30 s with no sign of life.
A resume also started a take's timeout again. The log now has the time at which a wait of over 2 s began, and follows the running time as it does for a sleep.

**Test.** `CallTimeouts`, `ReplicatedTimeouts`, `AbsentServers`, `test_a_take_times_out_although_no_life_lasts_as_long_as_its_timeout`, and `LateStart.ASlowRestoreIsNotTakenForADeadServer`.

**Cost.** If no member of a shard is left to speak, the first timeouts of that outage come 30 s late. So do those of a pinned server whose disk hangs while it answers pings.
While a replicated server is stopped, each node passes on a signal a second. A call that has waited a second is looked at each second.
A shard with a process in such a wait commits twice a second.

**Failed attempts.** Those of earlier releases are in [the journal](../false-timeouts.md).
