# Shedding never rested, and a new coordinator shed too readily

At full size 1,650 shards moved in 150 s, so the fleet was never all running after its restart. [The journal of shedding](../shedding.md#a-limit-and-proof-of-harm) has the new rule and its figures.
Reading the old rule found four more faults.

| Fault | Fix | Test |
|---|---|---|
| Nothing limited the site's rate of sheds | A leaky bucket, which a new coordinator inherits | `TheSitesLimitHoldsForManyRobbedHostsAndUnderNewCoordinators`: 180 moves in 15 s before, and at most 49 now |
| A short owner handed shards to their homes by a path of its own, which was neither logged nor counted against either load | Those are ordinary sheds, with the home as the first choice | None of its own |
| Shards that had left a robbed host in a restart were handed back to it | A slow home gets none back | `AShardIsNotHandedBackToARobbedHome`: 20 moves before, and none now |
| A new coordinator's estimate of the median load rose from 0, so its marks were too low for about 10 s | It starts from the first survey | `AMachineShedsNoMoreWhileItsShardsAreBeingCopied` shed only by this fault. It now has two more idle nodes, so that its median is truly low |

A node called its checkpoints late only if one had waited for its turn. Those that had begun and did not end were not counted, so it now goes by their ages too.

The first form of the limit counted each repeat of a refused shed, so one stuck host used it up. `ShedsThatAreRefusedDoNotUseUpTheSitesLimit` failed before that was mended.
