# Outliving two racks

## Problem

A shard has four members in four racks, and needs three. When two racks of ten were lost, 13% of the shards stopped on average, and 24% if the racks held partners.
A stopped volume shard then stalled most programs. Nothing healed, since a change of members needs a quorum too.

## Options

| Option | Verdict |
|---|---|
| Five members, of which three commit | A quarter more bytes for every checkpoint. A proof against one old disk still needs four running |
| etcd decides which pair goes on | A failover would wait for etcd |
| Two arbiters with no data let the pair go on alone | No copying, so the quickest. But a confirmed write would be on two disks, and any two may be lost |
| Spares that take only new entries and their blobs | Each checkpoint names the blobs of earlier ones, and no such log could refill a member. Not built |
| **Two spares, which copy the whole log when they are needed** | Chosen. The shard stands still for that copy |

## Keeping them out of the way

If spares were ordinary replicas, a shard would have 30 directed contacts in place of 12, all made during a restart.

| Question | Chosen | Rejected |
|---|---|---|
| Who contacts a spare | The owner, 2 s after its election. Others only after 200 ms of need | Every member at its start |
| When a restarted spare is proven | When it is needed. It must copy the log then anyway, and the owner's check has already renewed its floor and promise | At once, which takes links to three more nodes for each shard |
| What a dormant spare is told | One blank report | Dropping the contact, after which the two ends disagree on what has been said. Or the last true report, whose dead owner it would follow for 1.5 s |
| How a new or wiped spare gets its place | Its floor counts as its head in its proof, as if it had copied the log and been released | Copying the log once, which at an upgrade is every checkpoint of the site, twice |
| When spares become members | After `repair_after_s`, by the coordinator. Until then their copies count for trims | At once, by the owner. Two restarts that overlap would then erase and reseed whole volumes |
| How many nodes are spares of one home | Six | Two, which would each copy all of a home's shards if both its partners are lost. Or any, which is 18 more links for each owner |

In the simulator a restart's first second sends as many messages as without spares. Afterwards each link to a spare carries one heartbeat a second each way (`SparesCost.*`).
A restart with one member of a shard dark now takes 200 ms and one handshake longer for that shard.

## What the first design had wrong

- **It proved a spare by the other spare alone.** That meets every quorum that a spare is in. But an old disk may not know that its spare has since become a member, and it then
  votes with an empty log. We saw this by reading `proof.h`, and `without_proof_of_spare` gives the counterexample. Every proof now meets every quorum, which is one rule in place of three, and costs nothing: spares are of no use without two members.
- **Trims stopped.** They need three copies, and a volume's writes wait after 64 MiB. So spares seed copies too.

## Wrong guesses

- We meant to drop the floor, since a release follows a commit by three members, which any two members meet. That holds only for one set of members.
  Two that missed a change, one of them since removed, could elect each other with two emptied spares.
- The search for the first flaw found nothing while a spare replaced one of two members, since both must then vote. It takes a set of three. Six replicas with a change and a lost disk were not tried, as four already passed 9 million states at three entries a ballot.
- Followers exchange heartbeats only once a second. So when the owner and a follower died together, the survivors would have counted on the dead one for 1.5 s. A member that does not report the owner's absence within 200 ms now counts as gone.

The random faults found one more in their first 1,200 seeds: a node that held only spares never erased a damaged log, so a purge left a trace (seed 1000030197).
9,000 further seeds passed, as did 200 with replicated volumes. The random faults catch a proof that skips the spares in 4 seeds of 300, since they gained a fault that swaps a shard's halves.
Seed 1000001143, one of 800 later ones, ended with a shard that had no owner, though it lost nothing. Two disks were damaged just after a change had named two new spares.
A new spare cannot tell that it never held anything, so four of the six replicas gave no answer, and no proof could end. One proven spare is enough, so the coordinator now names a spare only while the other is ready.
Proving both before the change's joint step would also do, but that is a new rule of the protocol, and a repair would wait for a spare.

## Measured

The lab at `box`, at `d78a93c9`, on 32 cores that ran nothing else, with disks in memory. Two racks of ten lost power after 24 s, and stayed off. Every promise held, and no call timed out.

| Seed | Shards on spares, of 180 | Most that one node fetched | All processes and servers back, s | Full service | p99 before the cut, ms |
|---|--:|---|--:|---|--:|
| 1775 | 23 | 350 MiB in 1.8 s | 2.7 | never settled | 30 |
| 10200 | 35 | 636 MiB in 3.0 s | 4.1 | never settled | 28 |
| 17863 | 19 | 370 MiB in 1.7 s | 71.4 | never settled | 92 |

- **So the target of full service in 10 s is missed.** In no run did p99 stay within 50 ms for 30 s. It did not after the loss of one rack either, in the last such run.
- In the third run the host withheld 45 s of CPU time, against 4 and 5. Its slow calls ended 3 s after the cut, so we take the 71.4 s for a later failover, during the repair that began at 60 s. The record was not kept.
- A spare copied about 200 MiB a second, which is most of the time. The goal of 2 s would need a commit that does not wait for old checkpoints.

Six racks with 30 processes had full service after 1.0 s, in one run on a busy host. No steady call's cost was timed with and without spares.
