# A write that was refused for a lost lock landed at the file's close

**How it showed.** A Python program locked a file, read it, wrote, flushed, and unlocked in a `finally`. After a pause past the term, the flush got `EIO`. The close then flushed the same buffer over the next holder's update.

**Found by.** An outside tester of the core.

**Cause.** An unlock ended the fence for every descriptor, and a program that gets `EIO` unlocks before it closes.

**Fix.** Each lock has a section, which records the open files that its threads lock, read or fail to write (`files/mounts/locked_work.h`). The answer to an unlock says whether the lock was lost. If so, a file that was locked or read
takes no write until it is read again, and no file takes its refused bytes again. A new lock ends both, except that a refused update of what was read needs a new read: Python flushes at the `seek` of a retry. This also covers a buffer whose first flush is at the close, a separate lock file on another server, and journals.

**Test.** `tests/e2e/test_work_under_lost_locks.py`, its first four tests. `test_it_changes_nothing_elsewhere_until_it_lets_go` demanded that a refused write could be repeated with no lock, which is this bug. It now demands `EIO` there, and success under a new lock.

**Cost.** A hash of 256 bytes for each write under a lock. After the close of a lock file, a write to a file that was read under it waits for the release. A buffered log whose line was refused fails until the program locks again or reopens it.
Bytes that a socket refused can still be sent again, since heartbeats repeat their bytes.

**Failed attempts.** Refusing every write on a descriptor that had one refused would have silenced a shell script's log, and missed a buffer that was never flushed. The first version did not wait for a closed lock's release, and the test with two servers lost the update.
