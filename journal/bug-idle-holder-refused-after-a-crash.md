# The idle holder of a host lock is refused a file after a crash

**How it showed.** A program held a shared lock on a host's file, and waited with no timer. The host wrote another file, and the site crashed seconds later. The program could not open that file.

**Found by.** A second reader of [locks on host files](bug-host-lock-held-nowhere.md).

**Cause.** An idle program's running time is recorded only now and then, so nothing shows that the lock was still held when the file changed.

**Still open.** `tests/known_issues/idle-holder-is-refused-a-file.sh` shows it. With 2.5 s between the write and the crash, five runs each showed it within two rounds. With 4 s, one run of two missed it in three rounds. A clean stop does not show it.
