# A thread is not told at once of its lost write

**How it showed.** On a full disk, three threads of a program with a grant wrote to one descriptor, and announced each write that succeeded. 75 to 83 of 300 were announced though lost, and 203 before
[such writes waited](message-overtakes-its-record.md). None was with a file for each thread, or with `fsync` before the message.

**Found by.** A second reader of that fix.

**Cause.** By reading, `MountedFile::await_write` marks the other threads' losses as known when it tells one, so the next thread finds none.

**Fix.** [Each write returns its own outcome](../write-outcomes.md).

**Test.** `test_a_write_succeeds_if_and_only_if_its_bytes_are_there`, which fails on release 0.2.0, and `MountedWrites.EachOfThoseWhoShareADescriptorIsToldOfItsOwnFailure`.
