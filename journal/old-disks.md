# Finding out old disks

**The problem.** A proof allows for one old disk in a shard, and [a file's time of birth](hot-copies.md) shows only some copies. Five scripts got past both:
two old disks with a laggard, disk snapshots (twice), nodes that were stopped and copied in turn, and a replaced machine beside an old site.toml.

**The idea.** In each of them, some running node had dealt with a later state of the old disk. It only had not written that down. Now each batch of a node's log has a stamp,
packets carry the sender's last durable one, and the receiver saves it with its own next batch. A set of disks is a state that a power cut could have left
only if none has seen more of another than that one holds. After a real power cut this always holds, since only synced stamps are told.

These were weighed, and only the last was built.

| Option | Verdict |
|---|---|
| Count each other's starts | A snapshot needs no restart. And a restored disk reaches the same count again by restarting |
| Write an epoch each second | An idle site would sync for ever, and a skew of under a second would pass |
| Commit each replacement of a machine in the shards' logs | It helps only with replaced machines |
| **Stamps in the batches that are written anyway** | **Chosen.** Each start takes its stamps from the wall time, so a copy repeats none of the original's |

**What an old disk may do.** The same as a hot copy: it keeps its logs, counts as lost, and takes a new boot. That is a state which `models/shard_log.pml` already has,
a wiped disk that is half refilled and restarts. So the model has no new rule, and the simulator has the new cases.

**Three traps.**

- Two old disks answer each other before they meet the witness. So a Hello carries all the stamps that its sender has seen, and an answer from a disk that is then found old is struck out.
- A node that starts once on an empty or old folder must not discredit its real one. So a disk gives out no stamp until one of its replicas is proven.
- A forgotten machine that is switched on weeks after a restore must not stop the site. So a disk that has counted for ten minutes forgets its earlier runs.

**Cost.** About 9 bytes in a packet, and in a batch 11 bytes and 13 for each peer that was heard. No sync is added. Disks that forget synced writes in a power cut now count as old,
so a site of those waits for `perdure shard vouch`, where it used to go on without them.

**What it cannot see.** Old disks that meet no witness, as when all go back to one instant. If a quorum of them starts before the witness does, it serves until then.
