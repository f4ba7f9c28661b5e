# A server's folder that was copied in two passes was refused

**How it showed.** `cp -a` while a ledger ran, `down`, and `cp -a` again gave a copy that the server and `server rebind` both refused.

**Found by.** A tester of the operator's tools.

**Cause.** SQLite removes `server.db-wal` at a clean stop, so the first pass's log stayed beside the newer `server.db`.

**Fix.** A clean stop leaves the log there, empty, and the second pass overwrites the old one. The [check for a mixed folder](backup-over-a-crashed-folder.md) is unchanged.

**Test.** `MixedFolder.NorACopyThatWasMadeAgainOnceTheServerHadStopped`, which was refused without the fix. The other tests there now take the empty log out of
their backup, so that they still make a mix.

**Cost.** A stopped server's folder keeps `server.db-wal` and `server.db-shm`. Release 0.1.0 and the `sqlite3` shell still remove the log, so a second pass after
one of those is refused as before, with advice to move the old log away.

**Failed attempts.** None. An old log is not simply set aside, since one that rotted during a checkpoint looks the same, and the main file is then not whole.

**Second reader.** Copied the folders of a ledger, a queue and a storage server in two passes, three times, with writes between the passes and once with `sqlite3` holding the ledger's file open.
Each copy started, with every transfer, message and line.
Another found `MixedFolder` as strict: its fixture removes the backup's empty log, and so builds the same mix as before, with the same assertions.
It does not put a backup with its empty log over a crashed folder. The script that showed [that bug](backup-over-a-crashed-folder.md) still passed on a real site.
