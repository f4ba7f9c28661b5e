# A redo undid what the host had done under the same lock

**How it showed.** The storage server was killed, and the host took a lock and committed. After the restart its SQLite row was gone, or its file had been
replaced by the holder's older draft. After a power cut, a holder kept its lock although the host had written to the file.

**Found by.** A tester of the clients, who shared files between durable programs and the host under kills and power cuts.

**Cause.** A start redid every unanswered change as if it came last, and judged the locks only afterwards. After a power cut, a write by another program that
left no foreign bytes passed for the server's own.

**Fix.** An intent says whether its caller held a lock, and when it called. A holder's overwrite, truncation, removal or rename is given up, with `EIO`,
if the file has changed since its commit. After a power cut, a time is another program's if it is over 2 s later than the holder's last call, or later than
that of `applied` on the same disk.

**Test.** `HoldersChange`, of which the five that bring in another program failed without the fix.

**Cost.** One unsynced write for each batch with a holder's edits; not measured. A power cut can cost a holder its lock if
the files' clock is over 2 s ahead. These rules also [dropped a holder's own write](power-cut-drops-a-holders-write.md). Another's write that leaves the holder's own bytes is still missed if the kill falls while those are being applied. So is one
in place to the target of a rename, after a power cut.

**Failed attempts.** With the rule of 2 s alone, a run of 105 power cuts with instant remounts still failed. With both, two runs of 146 passed. A new time with none of the holder's bytes was at first always
taken for another's write, but a kill inside the server's own leaves the same. Now the time must also be 5 ms later than the last note in `traces`.

**Second reader.** The same tester ran about 850 kills and power cuts on the first version, and saw no loss.
