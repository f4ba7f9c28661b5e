# Without its record, a log's lost end went unnoticed

**How it showed.** A lone node's newest log had a zeroed end, and `last-log-0` was zeroed too, or both files were deleted. The node started, without 300 confirmed lines.

**Found by.** A tester of the store and the servers, who tried to break [the fix for a lost end](lost-log-end.md).

**Cause.** A missing or unsound record meant a log of release 0.1.0, which has no blanks.

**Fix.** The first record follows the first batch of format 3 and precedes the second, and a sector is written whole or not at all.
So a series without a sound record is damaged, unless its files of format 3 hold only that first batch. So is a record with no such file.

**Test.** The harms with no record, or a zeroed, emptied or rotten one, in `LoneDamage.ToTheNewestFileIsRefused`, which failed without the fix.
`FirstStart.IsNotTakenForDamageWhereverItsPowerIsCut` guards against a false alarm.

**Cost.** A lone node whose record alone has been deleted or has rotted refuses to start, and any other is refilled. Over a log of 0.1.0, the loss of the
record together with all but the first batch of this release is still missed.

**Failed attempts.** The first fix asked only that the record's file exist, and that a file of two batches end in a blank. With a zeroed record it missed the loss of the
whole newest file, or of all but its first batch.

**Second reader.** Of the first fix only. Ran the case again, and the node refused its damaged log. A site that 0.1.0 had made was not refused in 81
rounds that each killed two of its node and servers, and its job's output was whole.
With the second fix, an only node refused an emptied, a zeroed and a removed record. Over a log of 0.1.0 it was killed three times in a row as it
wrote its first record, and then started with its job's output.
