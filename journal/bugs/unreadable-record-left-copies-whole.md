# Copies passed for whole after a record that could not be read

**How it showed.** A node that cannot parse a record of a volume shard logs that, and reads no further. Its copies were still listed as whole.

**Found by.** A reader of the code.

**Cause.** Only the reader of the log knew.

**Fix.** Those copies are reported as failed, with the reason, and the node stands last in elections.

**Test.** `ReplicatedVolumes.NoCopyPassesForWholeAfterARecordThatCannotBeRead`.

**Cost.** None.
