# A laggard stalled a shard that had lost a member

`rack-gone` at full size broke P10 7,967 times [with three cores a node](../runs/three-hundred-nodes.md#three-cores-a-node). The first violations were calls that took 47 s.

Eight shards of one node had one member in the lost rack, and another on a host that lost 65% of its time. That one had been [left behind](../../docs/design/overload.md#limits), so it had to fetch every shard's last checkpoints before anything could commit.
It still answered and said that it was fit, so nobody called the spares. The coordinator quarantined it after 26 s, and its replacements took 21 s more.

| Option | Verdict |
|---|---|
| Never leave a replica behind | That was the earlier rule. One slow host then makes the checkpoints of all its partners late |
| Let the coordinator replace the lost member at once | Not built. It needs etcd and a survey, and turns every short outage of a rack into a rebuild |
| Call the spares whenever a commit has waited 3 s | Not built. On an overloaded site many shards would begin to copy, and add to the overload |
| Call them only if a member is missing too, and the two others have the entry | Chosen. The laggard and the spares then race, and either ends the stall |

When the spares are needed is no matter of safety, and the model lets them join at any time. They stay needed for 10 s after the last long wait, so that a laggard that makes a little progress does not dismiss them in mid-copy.

In `SparesAndLaggard` a member lacks 40 s of work for its disk. Commits now go on within 6 s of the other member's loss. Without the change that test fails if a follower is lost, and passes if the owner is.

**What is left.** The next `rack-gone`, on worse hosts, broke P10 125 times. The violations that were kept were all of one shard, which stood still for 32 s and called no spares. Its members were not logged.
We guessed at two laggards, and built a rule that calls the spares after 10 s with no member missing. In the simulator two slow disks never stalled the log, since a put waits for one of them. With no test that needed the rule, we did not keep it.
