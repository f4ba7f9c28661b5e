# A power cut left a rewritten file empty

**How it showed.** A program opened a mounted file with `O_TRUNC`, wrote and closed it. After a power cut on ext4 the file was empty, and the server's log blamed another program.
That was 10 of 28 tries with an unrelated `fsync` aimed at the truncation, and once in about 400 random power cuts. Release 0.1.0 lost none of 8.

**Found by.** A tester of the clients.

**Cause.** If ext4's journal ends in the middle of a truncation, the next mount finishes it and gives the file that moment's time. The start took the unknown time for another program's write, and set its own aside.

**Fix.** After a new mount, a file with two equal times and the size of a logged cut has its edits redone, unless it holds foreign bytes or the time of `applied` shows that the journal went on past the cut.

**Test.** `Rebooted.ACutThatTheMountFinishedIsNotAnotherPrograms`, which failed without the fix. `ButOneIsIfTheDiskShowsThatTheServersOwnHadEnded` guards the other side. The finder's script lost 4 of 8 files before, and none of 24 after.

**Cost.** Another program's cut to the same size, between the crash and the start, can be undone in a file that the server had just cut. A lock on such a file is still lost unless the file is empty, since a write in place would look the same.

**Failed attempts.** None.

**Second reader.** A tester's random rewrites through several hundred power cuts lost one write, of a lock's holder to a new file. When aimed at, that repeated 6 of 6 times, with and without this fix.
At `84415bd`, with the files on another file system than the server's folder, a kill and a new mount namespace also refilled a file that the host had emptied: 5 of 5 times, and never before the fix.
Those two are [the holder's write](power-cut-drops-a-holders-write.md) and [the refilled file](restart-refills-an-emptied-file.md).
