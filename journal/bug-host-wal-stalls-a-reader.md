# An open connection to a host's database in WAL mode stalls

**How it showed.** A program kept a connection to a host's SQLite database in WAL mode. After the host had used the database, a read stalled for 18 s. There was no fault.

**Found by.** A second reader of [locks on host files](bug-host-lock-held-nowhere.md).

**Cause.** Not confirmed. Likely, a lock on the `-shm` file is refused once that has changed, and SQLite tries again and again.

**Still open.** `tests/known_issues/host-wal-stalls-a-reader.sh` shows it. Fifteen quick turns of commits and reads did not. The first turn did once the host also set the time of the `-shm` file. No fix was tried.
