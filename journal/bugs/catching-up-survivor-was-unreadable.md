# A survivor that had been catching up could not be read

**How it showed.** A node was 6 s behind when the other two were lost for good. `shard accept-loss` went on from it, and whole shards then failed with "the log of w-7 lacks batch 1143". `status` called the site healthy.

**Found by.** An outside tester of the core.

**Cause.** Replicas forget the records that a checkpoint supersedes, and feed them empty to one that is catching up. Until that has the checkpoint, its log has gaps. One gap failed the whole shard.

**Fix.** After an accepted loss, a process's history ends at its first gap. The owner writes it again with `void_through`, or a later owner would join the batches behind the gap to the new ones.
A replica that began empty has no earlier checkpoint to fall back on. So after a forgotten record it counts as partial until it has all that was then committed, and `accept-loss` says so.
A shard that its owner cannot read is now the problem `shard-unreadable`.

**Test.** `LoggedHistory.AfterAnAcceptedLossItEndsAtAGapAndLaterBatchesNeverReturn` and `CatchingUp.FromNothingIsPartialUntilItHasWhatARecordWasForgottenFor` fail without the fix. The tester's script passes.

**Cost.** One field in a process's base record.

**Failed attempts.** Staging forgotten records as trims are staged was dropped unbuilt. A saved log does not say which record made one needless.
