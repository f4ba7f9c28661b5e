# A file that was being written at a kill was stale after a move

**How it showed.** A program wrote to a file in bursts. Its storage server was killed, and the folder moved with `cp -a`. After about 1 move in 35 the program got `ESTALE` for good,
and the file's logged edits were never redone.

**Found by.** A tester.

**Cause.** A start took any file that was newer than the server's own for another program's. A batch writes its files first and `applied` last, so a kill in between leaves the file as the newest.

**Fix.** A file may be up to 1 s newer if it has an edit past the mark in `applied`. Its size must fit its edits, it must hold the bytes of one of them, and it may have no foreign bytes in their places.

**Test.** `MovedAfterAKillInABatch.AFileThatIsNewerThanTheServersOwnIsFound` failed without the fix. The suite's two other tests check that six wrong files stay stale.
On a site, 5 of the tester's 6 runs of up to 50 moves had failed. With the fix 2 of 8 did, on a busy machine.

**The rest.** In those two, `applied` was newer than the last commit, and the file newer than both. That fits a kill within the reserving of room, which sets the file's time before any edit is logged.
Room is now [reserved after the commit](../storage-sync-before-answer.md), and a file whose edit has set only its time is found (`SoIsOneWhoseWriteHadSetOnlyItsTime`).

**Cost.** A start reads `applied` once more, and such a file's edited bytes. A file that takes the name within that second passes if its size and all those bytes fit.
By reading, the handle is also stale if the kill falls over 1 s into a batch, or after a cut that leaves none of the edits' bytes.

**Failed attempts.** None. The size and the added bytes alone were not trusted, since an empty file can fit those. Allowing the second for every file with logged edits was not built: a twin of an idle file would pass.

**Second reader.** None yet.
