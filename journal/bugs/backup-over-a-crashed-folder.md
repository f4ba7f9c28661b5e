# A backup that was unpacked over a crashed server's folder was admitted

**How it showed.** The ledger listed a transfer of 500 from an account that still held its 1,000, and paid those out too. A storage server served a file
without a synced write.

**Found by.** A tester of the operator's tools.

**Cause.** A stopped server's folder has no `server.db-wal`, so the crashed one's outlived the restore. SQLite lays a log over any main file. The
log had the latest position, so the mix passed for current.

**Fix.** Each commit counts itself in the first page. A log whose first count does not follow on the main file's is refused, by a rebind too. Each start
commits and checkpoints once, so that no later log fits a backup from before it.
A log of release 0.1.0 has no counts, and was admitted at first. It is now refused if the first start in it does not follow on the main file's incarnation.

**Test.** `MixedFolder`, whose two refusals failed without the check, and `FolderOfFirstRelease.IsRefusedIfItsLogLacksARun`, which did too.
The finder's script, with 0.1.0 up to the crash, gave the wrong balance before and the refusal after. The crashed folder itself still started.

**Cost.** One more page in each of SQLite's commits, and a commit and a checkpoint at each start; not measured. The mix is not
noticed once another SQLite has opened it for writing, which merges the two.

**Failed attempts.** None.

**Second reader.** A tester ran the finder's script again, and it passed. No sound folder was refused in the power cuts that
[tried the seals](rot-in-a-servers-pages.md), in some of which another SQLite checkpointed the running servers' files. Each of 17 flipped bits in a crashed ledger's log was refused.
