# `fleet rm` left adopted processes at work

**How it showed.** A fleet had adopted four processes, and was removed before its rollout reached them. The command gave 0, and all four went on paying.

**Found by.** A tester of release 0.4.0.

**Cause.** Nothing marked a process as a member until it had been upgraded.

**Fix.** A shard marks each process below the count as it takes a plan. A plan also says how high the count has been, so a shard that hears first of the removal marks and stops them too.

**Test.** The model, `test_a_removal_stops_the_processes_that_the_fleet_has_adopted_and_no_others`, and `fleet-rm-leaves-adopted-processes-working`.

**Cost.** One record for each adopted process.

**Failed attempts.** None.
