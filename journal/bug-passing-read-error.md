# A passing read error became permanent

**Symptom.** Reads failed for half a second while a site started. After another restart, on sound disks, a lone node had lost its blobs, and four nodes their logs.
And a sector that Linux reported as `ENODATA` was never repaired.

**Cause.** The index was written back with zeros for the pages that had not been read, and their blobs' space was reused. A log that was
set aside was never read again. Only `EIO` counted as damage.

**Fix.** Unread pages, and all the space that they might list, are left alone until every log has all its blobs. Each start reads
set-aside logs again, newest first, and takes back each replica that has since only been learned of. It stops at one that is unsound, since
any before it would be an old disk. A blob that could not be read is tried again. The disk gives all of Linux's names for unreadable bytes as `EIO`.

Refusing to start would have been simpler, but a node with one bad sector would then never be refilled.

**Tests.** `Damage.LogsThatCouldNotBeReadAreReadAtTheNextStart` and the two after it, `BlobsOutlastAStartThatCannotReadTheIndex`,
`ABlobThatCouldNotBeReadForAWhileCountsAgain`, `UnreadableBytesAreAnInputOutputError`.

**Cost.** A start also reads any log that lies aside. With an unread page the data file only grows, and erasures wait. If a quorum could not read its logs, the shards wait for a restart.
