# An admitted copy was condemned by its original at its next start

**How it showed.** A copy of a ledger had been admitted while its original was cut off and made one more commit, of which nobody was told. At the copy's next start it was asked to vouch for that commit,
marked itself as old, and only a rebind helped. The position came from a names replica that had been cut off too, or from a command that had woken with the original and saved it in a shard.

**Found by.** A tester of the fences, and a second reader.

**Cause.** A server [vouched for earlier incarnations](lagging-names-condemn-the-copy.md) only during the incarnation that was admitted.

**Fix.** `last-run` also holds the nonce of the last admitted start. If the data has been through that very start, the server vouches for any incarnation before it, since every shard was asked then.
Positions of that incarnation and later ones are checked as before.

**Test.** `AdmittedCopy`, and the scripts `restarted-copy-meets-lagging-names.sh` and `woken-command-condemns-an-unused-copy.sh` in `tests/check/cases`, which both failed without the fix.

**Cost.** Two syncs at each start, for which no call waits. So after a power cut within moments of the admission, or on a spare machine for data in a database, the copy may be condemned as before.
Where shards keep no positions, as beside nodes of release 0.1.0, a second replica can no longer stop an old copy at a later start either.

**Failed attempts.** None in code. Rejected: to trust the incarnation in `last-run` alone. A database that was restored under a newer `last-run` would then pass at its second start.

**Second reader.** Cut the power of the copy's disk. The first version did not sync `last-run`, which came back empty or old, and the copy was condemned in 2 of 2 runs. It is synced now, on a thread of its own.
With that the script passed 3 of 3, and the first version had passed three runs of 150 s with random faults.
Another reader, on one node and on three, put back an old ledger, once with a newer `last-run` and three starts in a row. It was refused each time. The right folder served with an empty or a garbled `last-run`.
