# A redo gave confirmed files new times, so `make` kept a stale target

**How it showed.** A program built a target and then edited its source. The storage server was killed, and started in a new mount namespace, as under the systemd unit.
The files' times had changed in 9 of 9 tries, and in 7 the next `make` gave 0 and left the old target. Release 0.1.0 has it too.

**Found by.** A tester of the clients.

**Cause.** After a reboot or in a new namespace, the server makes every logged edit again, file by file in the order of their IDs. That left the time of the redo.

**Fix.** It then sets the time of modification that the last edit had left, which the log already held. A file that another program has changed is treated as before.

**Test.** `PowerCut.ARedoneWriteKeepsTheTimeThatWasSeen` failed on all six kinds of disk without the fix. The tester's script passed with it.

**Cost.** One `utimensat` for each redone file. A folder, or an empty file, that a power cut took and the redo makes again still has the time of the redo.

**Failed attempts.** None.

**Second reader.** A tester ran random edits through several hundred power cuts and new mounts. One time changed, that of a file which had just been made and written.
But at `84415bd` a lock's holder got `EIO` on the files that it had just written, after 12 of 12 power cuts, and after none before the fix. The restored time lay in the lock's gap. That [has been mended](power-cut-bars-a-holders-own-file.md).
