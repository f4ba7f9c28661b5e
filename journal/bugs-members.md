# Bugs in changes of members that the models found

| Symptom | Cause | Test |
|---|---|---|
| A new owner lacks a committed record, after a removal, a stalled candidate and an old disk. | A vote cast under the old members was counted as part of a quorum of the new ones. | `AVoteDoesNotCountForMembersThatCameAfterIt`; the search `shard_log.change.without_same_sets_for_election` |
| In the model, the old members elect an owner after a change has committed. | A tombstone that was invited back could be proven by reports from before it dropped its log. | `IsNotProvenByOldReportsUntilItsLogHoldsItsRemoval`; the search `shard_log.tombstone.without_return_after_removal` |
