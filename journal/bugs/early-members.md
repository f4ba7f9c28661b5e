# Bugs in changes of members that the models found

| Symptom | Cause | Test |
|---|---|---|
| A new owner lacks a committed record, after a removal, a stalled candidate and an old disk. | A vote cast under the old members was counted as part of a quorum of the new ones. | `AVoteDoesNotCountForMembersThatCameAfterIt`; the search `shard_log.change.without_same_sets_for_election` |
| In the model, the old members elect an owner after a change has committed. | A tombstone that was invited back could be proven by reports from before it dropped its log. | `IsNotProvenByOldReportsUntilItsLogHoldsItsRemoval`; the search `shard_log.tombstone.without_return_after_removal` |
| A shard is `ok`, one disk is then restored from a backup, and a committed record is lost. | A former member that was wiped and still off was a second bad disk of the old set, and nothing showed it. No rule can tell it from an intact one, so the shard is now `ok` only once each former member has shown its tombstone, or has left site.toml. Members also forgot all but the last eight. | `AFormerMemberThatIsAwayIsAwaited`, `test_a_shard_is_not_ok_until` |
