# A passing read error emptied every standby's spool

**How it showed.** A ledger's primary was lost with its disk while the other disks failed reads of the spools for 5 s. The ledger never served again, and after a rebind it had 12 of 201 confirmed transfers.

**Found by.** A tester of release 0.4.0, with real read errors on ext4.

**Cause.** `Spool::scan` took `EIO` for the end of the file. The copy then seemed to be behind the log, and the spool was truncated to begin at the trim point.

**Fix.** A spool that cannot be read marks its copy as `unreadable`. No spool is emptied before a fetch has begun: it is renamed, and kept until the copy is whole. A copy that has no source replays the kept spools. See [the design](../failed-reads.md).

**Test.** `ReadErrors.AtTheLastCopysStartCostNoRecordOfItsSpoolOrTheLog`, and the script `passing-read-error-empties-the-spools`.

**Cost.** A marked copy keeps its earlier spools, of up to 8 MiB each, until it is whole. One failed read of a spool costs that copy a seeding.

**Failed attempts.** The first version removed a spool whose very first record was rotten, because the data was then "past its last record". The unit test of rot caught that.
