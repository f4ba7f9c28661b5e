# Two slow members stalled a shard's log

**Found by** a developer, in a [restart of the full site](../runs/the-restarts-tail.md) with seed 80107.

**How it showed.** Some shards committed nothing for 4 to 10 s at a time, even on an owner with CPU to spare. That broke P3 34 times, and holders that had renewed in time lost 164 leases.
Every case that the lab kept was of a shard with the same two slow members.

**Cause.** A commit needs three of the four members, and a member takes a record only once it has the blobs that the record names. One slow member had been left behind, so its log was stuck at an old blob.
But it still stored some new blobs first, and a put counted those towards its quorum. The put then left the other slow member behind, which was the one that the log depended on. Every call of the shard waited behind that record.
Asking a slow member to store the needed checkpoints first made this likelier.

**Fix.** A put that is not urgent leaves a member behind only if enough of those that have the blob are at least as far on in the log (`Replicator::would_stall_log`). Members within about a second of the log's end count as equal.
So the checkpoint waits for the slow member, and the calls do not. Of two slow members, only the one that is further on is asked to hurry.

| Option | Verdict |
|---|---|
| Call the spares when two members lag | Not built. They must copy the whole shard first, from members that are already slow |
| Count only members that have all that was committed lately | Not built. While the log stands still, the laggard has all that is committed |
| Rank the members by how far they have the log | Chosen |

**Gain.** These are simulated: a shard puts 2.5 MiB a second, one member's disk has been slow for long, and then another's turns slow. The figure is a plain record's longest wait in 20 s.

| The two disks, MiB/s | Before, s | After, s |
|---|--:|--:|
| 1; 1 | 3.05 | 0.55 |
| 1.5; 1.2 | 2.60 | 0.65 |
| 2; 0.5 | 4.20 | 1.10 |
| 2; 1 | 1.50 | 0.55 |
| 2; 2 | 1.40 | 0.40 |
| 1; 2 | 0.30 | 0.30 |

**Cost.** With two slow members, checkpoints come no faster than the better of them stores.

**Test.** `LeftBehind.IsNoStandInForAnotherMemberThatTurnsSlow`, which is the first row.
