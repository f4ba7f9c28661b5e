# A passing read error became permanent

**Symptom.** Reads failed for half a second while a site started. After another restart, on sound disks, a lone node had lost its blobs, and four nodes their logs.
And a sector that Linux reported as `ENODATA` was never repaired.

**Found by.** The review of release 0.1.0.

**Cause.** The index was written back with zeros for the pages that had not been read, and their blobs' space was reused. A log that was
set aside was never read again. Only `EIO` counted as damage.

**Fix.** Unread pages, and all the space that they might list, are left alone until every log has all its blobs. Each start reads
set-aside logs again, newest first, and takes back each replica that has since only been learned of. It stops at one that is unsound, since
any before it would be an old disk. A blob that could not be read is tried again. The disk gives all of Linux's names for unreadable bytes as `EIO`.

Refusing to start would have been simpler, but a node with one bad sector would then never be refilled.

**Tests.** `Damage.LogsThatCouldNotBeReadAreReadAtTheNextStart` and the two after it, `BlobsOutlastAStartThatCannotReadTheIndex`,
`ABlobThatCouldNotBeReadForAWhileCountsAgain`, `UnreadableBytesAreAnInputOutputError`.

**Cost.** A start also reads any log that lies aside. With an unread page the data file only grows, and erasures wait.

**Second reader.** Failed reads for 4 s at two or three starts in a row: of the logs, `last-log`, the blobs, or the whole store.
Also failed them for over 30 s on running sites of one node and of four. Every journal was whole afterwards, and the processes
ran.

**A second fix.** If a quorum could not read its logs, the shards waited for another restart. While a shard lacks answers, a node now reads its set-aside logs again, after 4 s and then at least each minute.
It takes back the same replicas as a start would, and renews its boot, so they are proven afresh. A folder that is a copy still waits for a start.
`Damage.AShardThatNeedsThemWaitsForNoRestart` fails without this. It has run only in the simulator.
