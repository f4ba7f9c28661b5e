# A thread is not told at once of its lost write

**How it showed.** On a full disk, three threads of a program with a grant wrote to one descriptor, and announced each write that succeeded. 75 to 83 of 300 were announced though lost, and 203 before
[such writes waited](message-overtakes-its-record.md). None was with a file for each thread, or with `fsync` before the message.

**Found by.** A second reader of that fix.

**Cause.** By reading, `MountedFile::await_write` marks the other threads' losses as known when it tells one, so the next thread finds none.

**Fix.** None was attempted.

**Test.** `tests/known_issues/thread-is-not-told-of-its-lost-write.py`, which is expected to fail.
