# Release 0.1.0 took the new logs and packets for empty ones

**How it showed.** A site could not be upgraded from 0.1.0 rack by rack. And 0.1.0 started on a newer node's folder, where it
should have refused it, and journals were lost.

**Found by.** A tester of the operator's tools.

**Cause.** Entries had moved to another field, on the wire and on the disk, and neither version had been raised. The tests of
upgrades use two builds of one source.

**Fix.** A node says in its Hello that it takes the new field. Any other is sent columns, and no report behind an advance in
one packet. Columns are read from any peer. The write-ahead log has format 3, which 0.1.0 refuses.

**Test.** `Messages.ASliceOfTheFirstReleaseKeepsItsEntries`, `Disks.TheFirstReleaseRefusesALogWhoseEntriesItCannotRead`. No test
of the project runs 0.1.0 itself.

**Cost.** A copy of each entry, and more packets, towards a node of 0.1.0. A node can go back to 0.1.0 only with an empty folder.

**Failed attempts.** Raising the format alone made this release refuse the logs of 0.1.0. The test of stored sites showed it.

**Second reader.** A tester upgraded a loaded site from the real 0.1.0, and the nodes replicated. The new command, though,
[misled about old nodes](new-command-on-old-nodes.md).
