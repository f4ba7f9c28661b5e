# A replica that was left behind stalled its shard for too long

**How it showed.** In the simulator, an owner put 2.5 MiB a second, and its log named about 12 MiB. One replica had a slow disk, and was left behind. Then a second member lost its power.
Nothing was committed for 17 s with a disk of 2 MiB/s, and for 38 s with one of 1 MiB/s.

**Cause.** Only the blobs of the one entry that the replica was waiting for were urgent. Each batch had that entry's blob, and was filled up with new pushes and with blobs that had been trimmed meanwhile.

**Fix.** While a quorum waits, the next 2 MiB that the log lacks are urgent too. The stalls are 10 s and 23 s.

**What is left.** The replica must still write all that the log names. Before due puts left a replica behind, it paced the owner and so stayed fit to stand in, at the price of late checkpoints.
In the lab, four nodes had one link of 20 Mbit/s and then lost another machine, and the link was mended 10 s later. The survivors' p99 was 7 s and 10 s in two runs before that rule, 18 s with it, and 15 s with this fix.

**What failed.** Dropping fetched blobs from the queue of writes once nothing named them. A replica that lags keeps released blobs for a minute, since the next checkpoint names most of them again, so that seldom applied.

**Test.** `LeftBehind.WritesWhatTheQuorumNeedsFirstWhenAnotherMemberIsLost` in `tests/store`.
