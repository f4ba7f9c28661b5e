# A trim after a conversion was taken back crashed the node

**How it showed.** The owner of a volume shard ended with a segmentation fault, after a `server replicate` had been undone.

**Found by.** An older test of conversions in the simulator, once elections had become quicker.

**Cause.** A summary lists the volumes that the log had at the time. An undone conversion removes its volume, and the trimmer looked that up without a check when it came to judge an earlier summary.

**Fix.** It passes over such a volume, which has no records.

**Test.** `Conversions.TheLogIsTrimmedToASummaryFromBeforeOneWasTakenBack`, which crashed.

**Cost.** None.
