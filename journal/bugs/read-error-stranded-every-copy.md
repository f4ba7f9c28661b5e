# A read error at a start stranded every copy

**How it showed.** After a power cut, each disk failed reads of a copy's `objects` folder for 5 s. All four copies then said "the log was trimmed past what it had fetched", for good.

**Found by.** A tester of release 0.4.0.

**Cause.** The copy had applied some records only in memory when one failed. It dropped those, and began its spool at the failed record. That left a gap between its data and its spool. Two more faults kept servers down: a failed lookup of `copy-unsound` counted as a mark with no reason, and a failed appeal was repeated only after a minute.

**Fix.** A copy that is marked while it applies records spools nothing out of turn, and takes the log again from its start. `Folder::marks` returns its errors. Appeals are repeated after 1 s, at doubling pauses.

**Test.** `ReadErrors.AtTheLastCopysStartCostNoRecordOfItsSpoolOrTheLog`, and the script `read-error-at-a-start-strands-every-copy`.

**Cost.** A copy with lasting damage and no source is checked six more times in its first minute.

**Failed attempts.** None.
