# A witness forgot that a machine had been replaced

**How it showed.** A machine hung, and its node was proven on another. One of the members that had answered the new machine then restarted with a `site.toml` that named the old one, which woke with its replicas still proven.
Each machine made a quorum with one member, and the shard had two owners. In the simulator, a random mix of such restarts, pauses and partitions gave one ballot two owners.

**Found by.** It was a known issue of release 0.4.0.

**Cause.** A proof rests on its witnesses never again counting an earlier boot. They kept that only in memory, and after a restart went by `site.toml`. [Stamps](../old-disks.md) exposed the old machine only once the new one had written after its proof, and been heard.

**Fix.** A boot has a rank, and each node's log records the address and rank at which it last believed each peer. A boot at another address needs a higher rank, and one at the same address needs that rank.
A dial tells the peer what it needs. It takes the rank with a new boot, and proves its replicas again. A rank that has risen is synced before the peer gets a session.

**Test.** `ReplacedMachine.MakesNoQuorumWithAWitnessOfItsSuccessorThatRestartsAtOnce` and `NeverCountsBesideItsSuccessorWhateverTheOthersName`. `models/replaced_machine.pml` fails without each of its four rules.

**Cost.** A restart at the same address has no new sync or message. A node that has moved gets its sessions one sync and one more dial later, which is up to 0.5 s. Each record takes about 15 bytes in the batches that hold the whole lineage.

**Limits.** A node's first record of a peer is not waited for, and goes with its next batch. A new machine that takes over the old one's address is still told from it only by boots and stamps.

**Failed attempts.** The first two were refuted by the model before any code was written.

| Attempt | Why it failed |
|---|---|
| Rank each boot by its start's wall time, and sync only when the address changes | A rank that rose at the same address was lost in a restart, and a boot between the two was then believed |
| Keep ranks that only a move raises, but believe any rank at the same address | A machine that had lost its rank was proven by a witness which knew of none. That witness then completed the other machine's proof, beside an answer from long before |
| Commit each replacement in the shards' logs (on paper) | The new machine would need a quorum before it could count, so a shard with one other member away would wait |
| Demand a new boot at each change of address, with no ranks (on paper) | Each peer's new `site.toml` would cost the moved node its shards once more |
