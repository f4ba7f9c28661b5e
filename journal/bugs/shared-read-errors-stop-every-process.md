# Read errors that all nodes share stop every process

**Symptom.** Reads of blobs gave `EIO` on all four nodes for 20 s, while writes worked. Running jobs, which need no reads, stopped for 19 to 22 s. With one read in ten failing for 80 s, they stopped for 39 s.
Nothing was lost. This is a regression of d488aff5.

**Found by.** A tester of the last fixes.

**Cause.** The scrub reads, and `BlobStore::on_damaged` sets `unreadable_until_`. `Election::reason_to_resign` gives way without asking whether another node is fit, and `Election::is_fit` then bars all.
`Item::damages` never goes back after a good read-back, so occasional errors add up.

**Fix.** Failing reads are now kept apart from failing writes, since such a node still commits. Each replica reports whether its node has lately found any damage.
A node that cannot read gives up a shard only while another member is fit and has found none. It waits 3 s first, by when every node's scrub has read a blob.
A peer stays in doubt for 15 s, which outlasts the owner's 10 s, so nothing moves when the fault ends either. A good read-back clears `damages`.

**Not chosen.** The tester suggested resigning only if `can_others_commit()`. But the nodes notice a shared fault one by one. The first to notice would find three others that still look fit, and hand its running processes to a node that cannot restore them.

**Cost.** If every other member has had some rot in the last 15 s, a node that cannot read keeps its shards for that long.
The rule only decides who stands for a ballot, which `models/shard_log.pml` leaves free, so the model is unchanged.

**Tests.** `Damage.AnOwnerKeepsItsShardIfNoMemberCanReadEither`, `Damage.ReadErrorsThatAreFarApartDoNotAddUp`, and the script `shared-read-errors-stop-every-process`.
