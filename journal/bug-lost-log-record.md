# Without its record, a log's lost end went unnoticed

**How it showed.** A lone node's newest log had a zeroed end, and `last-log-0` was zeroed too, or both files were deleted. The node started, without 300 confirmed lines.

**Found by.** A tester of the store and the servers, who tried to break [the fix for a lost end](bug-lost-log-end.md).

**Cause.** A missing or unsound record meant a log of release 0.1.0, which has no blanks.

**Fix.** A second batch is written to a file only after its record. So a file of format 3 that has one must end in a blank, and its series must have a record file.

**Test.** The harms "zeroed end and no record" and "missing and no record" in `LoneDamage.ToTheNewestFileIsRefused`, which failed without the fix.

**Cost.** A lone node whose record alone has been deleted refuses to start. With a zeroed record, the loss of the whole newest file, or of all but its first batch, is still missed.

**Failed attempts.** None.

**Second reader.** Ran the case again, and the node refused its damaged log. A site that 0.1.0 had made was not refused in 81
rounds that each killed two of its node and servers, and its job's output was whole.
