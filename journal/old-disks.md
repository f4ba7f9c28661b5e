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

## When no peer saw them later

Two disks went back, the third that had a record was off, and the fourth had been off since before the copies were made. The reachable disks then equal those of a sound site with one node away, which must run. So the store alone cannot tell, and any witness must be outside it.

| Witness | Verdict |
|---|---|
| etcd or the name service | A restart must not wait for them. If it only listened, the old quorum could commit before they spoke, and the result would depend on a race. They also learn late, unless each commit waits for them |
| Nodes outside the shard | The same race, and a small site has none. Those that share any shard with the node already count |
| Clients | The command that was told of the record has ended. A server's handles do check positions |
| Wait for all four members after each restart | It is safe, but a site with a rack away could never restart |
| **The count of the node's starts, which its machine keeps outside its folder** | **Chosen.** It is read before the store opens, so nothing waits or races. It was there already, but was heeded only for a shard's only member |

A folder that has missed a start now counts as a hot copy does, in every shard. That is again a state of `models/shard_log.pml`, and `OldDisks` has the two new cases. One old disk still catches up unaided, also with a member away.

**What it cannot see.** Copies that were made since the node's last start, or that go back together with the count, as in a snapshot of the whole machine. If a quorum of those starts and no node that saw them later is reachable, it serves without the record.
Every byte within its reach is then what a power cut at the time of the copies would have left, so no rule can refuse it without refusing that restart too. The script `old-machines-with-no-witness-lose-a-journal` shows it.

**Second reader.** I found no witness that the table leaves out: whatever the running machines hold went back with them, and to wait for the others is to refuse a restart with a rack away.
The Spin model needs no new step, since a folder that has missed a start is one of its wiped replicas that has copied some entries.
One use of 0.3.1 now needs an operator. If all folders of a stopped site are put back without `control/`, after a later start, the site waits. `perdure shard vouch` then starts it with all that the copy holds.

## Witnesses that were late

[Snapshots taken in turn still paid a job twice](bugs/snapshots-in-turn-paid-twice.md), since a witness heard of a write too late, or spoke too late.

| Option | Verdict |
|---|---|
| Carry every node's stamp in calls, as a vector clock | Exact, but a call would carry up to 300 stamps. Not built |
| Tell all peers of every stamp | A busy node would send each far peer 200 packets a second in place of one. Not built |
| Tell them of the first stamp after a lull, as an ordinary packet | Built. It moved the slow heartbeats' phase, so a follower that froze with its owner was outlived after 3.5 s and not within 3, and a lost rack after 1.2 s and not within 1 |
| **The same, in a packet that is no heartbeat** | **Chosen.** The simulated idle site sends 953 packets in place of 934, and loaded ones the same as before |
| An exposed disk always waits 5 s before its repair | Built. A site with one old disk and a dark rack then restarted after 5 s, against a limit of 2 |
| **It waits 5 s, or 1 s while a member is away** | **Chosen.** With all members in touch, the wait costs availability only if a second disk is old too |

A busy node still tells far peers only once a second, and a witness must share a shard with the old disk. So snapshots remain no backup.
