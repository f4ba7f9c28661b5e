# Another site's disk overwrote sound replicas

**Symptom.** A node was given its namesake's folder from another site, or a site started before its disks were mounted and got
them back one by one. The foreign log had the higher ballot, so it replaced the real one on every replica.

**Found by.** The review of release 0.1.0.

**Cause.** A store had no identity. Two shards with the same members passed for the same shard.

**Fix.** A site has a random ID, in the name of a file in each store and in each Hello. Stores with different IDs have no
session, and a survey counts the minority as away, so that `accept-loss` cannot choose it. An old site gets its ID in two steps, and only after the
second refuses data that has none. The plan in etcd makes coordinators agree on a new ID, but any node's ID comes first.

| Option | Why not |
|---|---|
| An ID in each shard's members | An old site needs two more changes of members for each shard, and an empty node would learn shards from either site |
| Refill a foreign disk | It may be the only real one, as when the others were not mounted |
| Take a store with a damaged log and no ID for an old site's | Tried. The simulator found a wiped node that could not read its empty log, and was then shut out for good |

**Tests.** `Identities.*`, with power cuts and a wiped etcd while an old site is marked.

**Cost.** One sync of the folder in a disk's life, or two. A backup from before the seal is refused where it used to be refilled. An empty
node that met the foreign disk first joined the wrong site, until [site.toml had the ID](../site-id.md).

**Failed attempts.** In a site of over two nodes, an empty store took an ID only from a coordinator or from two peers. The script then passed, but eleven tests of the store failed, six of them `GrownShard`'s.
A shard's only member must hear from every node at its start, and an empty node that has heard only from it refused the session. So a grown site would wait for etcd, which is far likelier than this fault.
Not tried: an ID kept beside site.toml, which is lost with a wiped machine, and dropping what a store has learnt but not proven, which may be the last copy.

**Second reader.** Gave a four-node site one, two and three foreign node folders, and two foreign members of etcd. With its own
folders back, it ran its processes each time, but three foreign nodes left their drain behind. Two holes showed. A foreign names
replica bound the site's ledger to the other site's volume, which outlasted the return of the right folder. A one-node site ran a
foreign node's program, which paid on its ledger.

**Later reader.** A node that was emptied, refilled under release 0.1.0 and upgraded again was refused as another site's, 3 times of 3, since that release stores no ID. `status` says to empty it.
That stays, since its store looks like any other from before the seal. [Maintenance](../../docs/maintenance.md#upgrading-perdure) now has the step.
