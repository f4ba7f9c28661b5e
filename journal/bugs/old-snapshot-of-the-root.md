# A root that came back as an old snapshot was served

**How it showed.** The disk of a `[roots]` folder was replaced by an earlier snapshot while the site was down. A program then read a balance that it had overwritten and synced.

**Cause.** A snapshot has the same identities as its disk. Only files that were open had a record to compare with.

**Fix.** Each change raises a count in [a marker on the root](../storage-proof-of-changes.md), which is synced with it. The server records that count with the answer, and refuses a root that has less.

**Test.** `ClonedDisk.AnOldSnapshotOfTheRootIsRefusedUntilARebind` failed without the check.

**A mistake on the way.** The first version recorded the server's count, which changes on other disks raise too, and so could refuse a current root (`ButChangesOnADiskBelowTheRootDoNotMakeItLookOld`).
