# Opening a large host file often aborted the node

**How it showed.** 700 threads opened one host file of 1,900 MiB, and the node died of a broken invariant.

**Found by.** The review of release 0.1.0.

**Cause.** A batch named the file's 475 blobs once for each open, which passed the store's limit for a record. Nothing
held a batch to the limit on a record's size either.

**Fix.** A batch names each file once. One that is too large for a record is dropped, and a checkpoint takes its place,
as on a full disk.

**Test.** `ABatchNamesAFileOnceHoweverOftenItWasOpened` and `AnEntryThatIsTooLargeForARecordAsksForACheckpoint`.

**Cost.** A set of IDs for each batch that pins files, which was not measured.

**Failed attempts.** None.

**Second reader.** Read only.
