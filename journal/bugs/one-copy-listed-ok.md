# A shard with one replica was listed as `ok`

**How it showed.** After `shard accept-loss` with most of etcd lost, no shard gained a replica, all were `ok`, and the
loss of one more disk took a confirmed journal.

**Found by.** The review of release 0.1.0.

**Cause.** The state ignored the count of members, and nothing said that adding them needs etcd.

**Fix.** A shard is `ok` only with as many members as the site allows, none sharing a rack. `shard list` and `status`
say what is lacking, and `accept-loss` and the runbook say how to bring etcd back. They learn who is retired from the
nodes, so they need no etcd.

**Test.** `test_a_shard_that_lacks_members_is_not_ok`, which failed before, and
`HealthTest.AShardThatLacksAMemberIsAProblemUnlessANodeIsRetired`.

**Cost.** A shard is not `ok` while site.toml lists a rack that it lacks.

**Set aside.** The last member of etcd does not found a new cluster by itself when the others are empty. Two disks
that are mounted late look the same, and would return as a rival cluster.

**Second reader.** Ran the original case again, which passed, and tried nothing new.
