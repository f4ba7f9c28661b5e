# A mapping kept no lock, or kept it too long

**How it showed.** A program locked a mounted file, mapped it and closed it. A rival got the lock at once. In `/dev/shm`, a lock stayed for as long as any mapping of its file did.

**Found by.** An outside tester of replays.

**Cause.** On Linux each mapping holds its open file. Here only the first shared one of a private file did.

**Fix.** Each mapped range knows its open file, and holds it while that has a lock (`kernel/mapping_locks.h`). `munmap` waits for the unlocking, as `close` does.

**Test.** Both of `MappedFile`, which fail under the old emulation. One compares with Linux.

**Cost.** None measured.

**Failed attempts.** None was built. Holding every mapped file would cost its server a handle for each.
