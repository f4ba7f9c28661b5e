# Each server of a new site asked every volume shard

**How it showed.** A new site of 60 nodes and 120 replicated servers on four cores did not start within the 60 s of `up`. In another run it took 51 s.

**Found by.** A rerun of an outside tester's storms. No release has the first cause.

**Cause.** A new server [looks for a volume with its name](empty-volume-takes-a-name.md) in every shard: 7,200 inquiries there, and 600,000 on a full site, each over new TLS links.
It then asked its own shard again whenever any other server registered. That starved etcd, which each registration needs.

**Fix.** The search ends at a shard's first owner whose table of names is current and lacks the name. That node has run since the volume shards were founded, so it cannot have lost a name.
A server that waits for its name asks its shard every 2 s.

**Test.** `ReplicatedVolumes.OnlyAShardsFirstOwnerVouchesThatANameIsNew`, and `test_a_server_whose_name_only_its_shard_remembers_keeps_its_data` as before. That site started in 15 s. These are single runs on a busy host.

**Cost.** None. A server that is added after the whole site has restarted still asks every shard.

**Failed attempts.** To dial only one node for each inquiry gave 37 s, and left the number of inquiries as it was.
