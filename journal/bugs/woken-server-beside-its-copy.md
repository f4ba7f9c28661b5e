# A replaced ledger woke, and served beside its copy

**How it showed.** A node crashed and its ledger hung. The ledger's folder was copied to another machine and admitted there. With the name service down, the
original woke and the node restarted. Two processes each moved the account's only 100 cents, and both were confirmed.

After the first attempt below, a running node still did so. On a real site of four, packets were dropped between a shard's owner and the name service, and
so were new connections to nodes. The copy was admitted, the original woke, a process paid there, and a command paid the same 100 cents on the copy.

**Found by.** A tester of the store and the servers.

**Cause.** An admission needs answers from only two of a shard's four members, and they kept it to themselves, in memory. An owner that had not been asked went by its old table.

**Fix.** A node that is asked keeps a fence on its disk before it answers, and sends it to its peers ahead of any later vote or
acknowledgement. A write leaves only after a commit, and every quorum has a member that answered. So an owner has the fence before it can send a write.

The plan had been for members to refuse a record that holds a reply of an earlier incarnation. That comes after the original has done the write. And the members that were not asked
would take the record, so the next owner could adopt a tail that it can neither commit nor drop.

**Test.** `ReplacedServer` and `AmidFaultsNoWriteIsExposedThatOnlyTheOriginalOfAnAdmittedCopyHas`, in the simulator. Eight of the first ten failed without the fix, the seeded one
on 5 of its first 20 seeds. The other two guard plain use. The real site above paid twice without the fix, and once with it. The model's `fence_before_ack` and `keep_fence` each break
`exposed_write_is_served` when removed. No test covers the wait of a change of members for a save.

**Cost.** A server's restart waits for one small file to be synced on the nodes that answer. Each node sends each peer about 40 bytes for it, twice, and as much for every
server that has restarted at the start of a session. After a copy is refused, owners that were not asked also stay away from the original for 3 s.

A fence that only two members had could be lost with a disk: [that bug](fence-lost-with-a-disk.md) has its own file.

**Failed attempts.**

- While no replica answers, a node asks up to nine nodes for their tables, and after a restart waits for most (`MissedReplacement`). That stays, since it is how a node finds the copy.
  But it left a second in which a running node had not heard, and longer if it could open no connection.
- At first every fence lapsed. An owner that heard a name replica which had missed the admission went back to the original after 3 s. So a fence is marked once it is seen admitted.

**Second reader.** Of the first attempt: a tester restarted all nodes with the name service down, on sites of one, two and three nodes, and of four and five with one node away.
Their programs wrote to a mount again within 3 s.
Of the fences: a tester found no fault in plain and whole-site restarts, rebinds, wiped nodes, names or etcd, full node disks, a retired node, or an upgrade from 0.1.0 rack by rack.
Nor in 46 restarts, moves and stale copies of a ledger under load, amid kills, freezes, cuts and wipes of nodes, with 23,000 payments checked. On real processes it found these, of which only the last was new with the fences:

- With one link cut between name replicas, the fence lapsed and 100 cents were paid twice.
- A copy and its restarted original took the same incarnation, and both were admitted. With that link cut they paid twice. With no cut, both folders were refused for good in 2 of about 40 starts.
- A frozen machine woke, and its node showed the copy a position that only the original had. The copy was refused for good.
- A woken owner read a stale balance from the original, and its processes printed it.
- While an owner's disk stalled, each restart of a server took 8 s, and 0.2 s before.

**Since.** The lease of a [volume shard](../volume-shards.md) has replaced the fences.
