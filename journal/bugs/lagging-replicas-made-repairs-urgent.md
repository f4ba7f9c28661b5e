# Replicas that only lagged made every repair urgent

- **How it showed:** 1.2 s into a restart at full size, the coordinator began to replace all 36 replicas of a quarantined node at once, nine of them from one owner. In a `rack-gone` on hosts that were full, it began 1,065 changes within 10 s, and the median node's load doubled.
- **Found by:** a developer, in the logs of seeds 90103 and 90102.
- **Cause:** a repair waits for nothing if one more loss would stop the shard. Members and spares that lagged counted as lost. After a restart all of them lag for a moment, and on a full site many always do.
- **Fix:** while the site settles or most nodes are full, a replica whose node answers and can write counts as sound, unless it is failing.
- **Tests:** `Balancing.ReplicasThatLagAfterARestartMakeNoReplacementUrgent` and `Balancing.NorDoThoseOfAFullSiteUnlessTheyAreAway`.
- **Cost:** on a full site such a repair waits like any other, for up to five times `repair_after_s`.
