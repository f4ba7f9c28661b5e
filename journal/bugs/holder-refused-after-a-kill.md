# A plain kill of the storage server failed a lock holder's write

**How it showed.** The server was killed as it emptied a large file for a lock's holder. The holder's next write got `EIO`, and the file stayed empty. No other program was there.

**Found by.** A tester of the clients.

**Cause.** A time later than that of the file `applied` is taken for another program's. But a large file is cut and synced on another thread, after the last write to `applied`.

**Fix.** That thread gives `applied` a new time before it syncs. And a file that is empty, as its holder asked, counts as another's only if its time is 2 s later than the call.

**Test.** `HoldersChange.ThatEmptiedALargeFileAsTheServerDiedIsNotTakenForAnothers`, which failed without the fix.

**Cost.** A program of the host that empties the same file within those 2 s is not noticed. A kill within the system call that cuts 4 MiB or more off a file, and leaves some bytes, still gives the holder `EIO`:
another's write in place would look the same. The tester also saw `EIO` in 3 of about 2,100 random kills with a tiny file. That was not reproduced, and this fix does not explain it.

**Failed attempts.** None.

**Second reader.** A tester of the files saw no `EIO` after the emptying of a large file in 248 kills, against 9 in 50 before the fix. But 7 writes to a file that had just been cut from one byte failed.
A kill between the reserving of room and the setting back of the file's time does that, if the reserving took over 5 ms.
A file of up to 64 KiB is now known
by its bytes, at the cost of reading it whenever a holder's write needs room. `Reservation.ThatTookLongIsKnownByTheFilesBytes` failed without that. A larger file goes by [the time of the server's death](slow-reservation-fails-a-holder.md).
