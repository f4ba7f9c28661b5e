# SQLite confirmed commits that a full disk had refused

**How it showed.** A program inserted rows until five had failed, on a mount of 2 MiB. In WAL mode with `synchronous=off` it was told of 85 commits, the file had 64, and it exited with 0.
With `synchronous=normal` the counts were 75 and 71. With `journal_mode=memory` the file was malformed. On Linux every confirmed row was there, and the file was sound.

**Found by.** A tester of the files.

**Cause.** A write on a mount returns before its answer, and a later write, `fsync` or `close` gives its error. SQLite makes no `fsync` for such a commit, takes a later write's error for that transaction's alone, and ignores `close`.

**Fix.** A write waits for its answer if its open file has been read as SQLite reads a header, or holds SQLite's lock bytes. So does one to a `*-wal` or `*-journal`.

**Test.** `WriteBehind.SqliteConfirmsNoCommitThatWasLost`, which failed without the fix. On a running site, in seven combinations of settings, the confirmed rows are now those in the file.

**Cost.** A commit of the log and one of the server for each page. On a busy machine, in two runs each, inserting one value of 20 MB took 4.3 and 4.8 s in place of 0.5 s. 200 small commits took 6.2 and 5.3 s, against 6.6 and 4.7 s.
Any other program that checks neither `fsync` nor `close` is still told late, as on NFS.

**Failed attempts.** None was built. Waiting only for writes that need room would still confirm a commit whose lock had been lost. Waiting for every lock holder's writes would slow any command under `flock`.

**Second reader.** At first only the lock told. That missed a second connection of one process, and a database that is opened with no locks. The test now has the latter, and failed without the mend.
The tester's script then passed in both forms. Open transactions, with a journal and with a log, committed after kills, stops and moves of the server.
