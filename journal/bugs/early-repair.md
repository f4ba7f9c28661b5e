# Bugs that the random runs found in repair

| Symptom | Cause | Test |
|---|---|---|
| A node keeps a replica of a shard that it is no member of. | Its invitation was undone, and the first members were never announced as committed. | `ANewcomerWhoseInvitationIsUndoneLeavesAgain` |
| Proven members never form a quorum. | A log that skipped to a trim kept the members of the entries that it had dropped, so its crash vector lacked a node. | `ALaggardThatSkipsToATrimKnowsTheMembersThere` |
| After a restart, no replica of a shard of two or three is ever proven. | The only copy of a blob in one replica's uncommitted tail had rotted. | `ARottenBlobInOneReplicasUncommittedTailDoesNotStopARestart` |
| A shard that waits for a blob's last, rotten copy cannot be given up. | A replica that was catching up never counted as lacking a quorum. | `ALossCanBeAcceptedWhereTheLastCopyOfABlobHasRotted` |
| A log that the scrub had mended is found damaged at the next start. | The removal of the rotten file was not synced, so a power cut brought it back. | `AFileThatTheScrubHasReplacedStaysGone` |
| By reading: a put never ends. | Its blob's file was rotten, and the put did not write its own bytes again. | `APutMendsARottenCopyOfItsBlob` |
| A ballot is owned twice, and committed records change (one seed in 55,000). | A removed member was wiped and so lost its tombstone for good. Later an old disk enlisted it, and the two revived the old set. | `AWipedFormerMemberCannotBeEnlistedByAnOldDisk` |
| A log that was found damaged stays on the disk for good, and so does every blob that a crash leaves behind from then on. | It was left for an operator to delete. | `ADamagedLogIsRemovedOnceItHasLongBeenRefilled` |
