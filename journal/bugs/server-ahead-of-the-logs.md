# A server that was ahead of the nodes' logs paid twice

**Seen.** A running site was copied folder by folder, the pinned ledger's a second after the rest, and the copy was started. Of 12 workers, 8 were parked,
and the other 4 paid 3 jobs again.

**Cause.** A start only checked that the data had all that the shard had logged. Data that has more is usual, since a server syncs before it logs.

**Fix.** The data now says how far the shard had *confirmed* it, and a log that lacks that has gone back. The number is in the kit's own row of progress,
so it is also right for PostgreSQL and Redis, which are not restored with the folder. A file beside the database would have needed no extra
commit after a lone write, but would have missed those. Only an owner that a quorum confirms may refuse, since a deposed one's log is behind too.

**Running nodes that are copied at different times.** On 4 nodes that did no harm in 2 runs, since every shard takes the newest log.
On 16, with one member of a replicated ledger's shard copied a second late, 2 jobs were paid twice in 4 of the 7 runs that started.

| Guard | Why not |
|---|---|
| A server keeps each caller shard's highest log index, and refuses a shard that begins below it | The second payment comes from *another* worker, whose shard wrote nothing after the copy, and so passes. Those that did write are parked already, by their completion records |
| The same, but the whole server stops at the first such caller | It races with the second payment |
| A server asks every caller's shard before it answers | That is sound, but it is the site-wide wait that [volume shards](../volume-shards.md) removed |
| A shard notices that two of its members lack a committed entry | One old disk and a lagging fourth member look the same, and must be survived |

So no comparison of logs helps. But [a folder can tell that it is such a copy](../hot-copies.md), and a site of those now waits for an operator.

**The last batch.** A folder that is copied between a batch's sync and the saving of its confirmation is just what a crash at that point leaves, and that must be admitted.
The two cases differ only in the callers' logs, which leads back to the table above. Saving each confirmation before the reply would double a lone write's syncs, and only shorten the 250 ms to a round of the shard.
The gap now matters only after an operator has vouched for hot copies, or has put back old disks that cannot tell.
