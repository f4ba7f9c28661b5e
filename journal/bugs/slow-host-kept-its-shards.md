# A slow host kept its shards

**How it showed.** In the lab's runs at full size, a host that lost most of its time kept its shards for 20 to 50 s. Their checkpoints passed 10 s, their calls passed 30 s, and leases ended.

**Cause.** The coordinator estimated load from idle and stolen time, which miss many slow hosts. On a busy site it then waited for late checkpoints, and shed at most five shards a second in all. A new coordinator also forgot which node had given a shard up, and handed it back.

**Fix.** Shedding goes by [how long work waits](../load.md), and has no limit for the site. The coordinator's notes name the shards that were given up.

**Test.** `BusySite/Spells.SlowHostsAreRelievedInTime`, whose limits the old rule missed in every run, `Shedding.ASlowDiskOrLinkCountsToo` and `Shedding.ANewCoordinatorRemembersWhoGaveAShardUp`.

**Cost.** More moves while hosts keep slowing down and recovering: two to four times as many in the model.
