# Three new guards wait too long

**How it showed.** A send waits while the server of a held lock is down. An unlock of a removed file does not reach the host while the file
is open. A dead child's job stays taken if its parent has any temporary file.

**Found by.** A tester of the fixes to jobs and locks.

**Cause.** Each is the price of a fix: sends after a lost lock, [a removed lock file](removed-lock-file-lets-two-in.md), and a job that was
passed through a file. Each guard is wider than its danger.

**Fix.** See [the send](send-waits-for-a-locks-server.md) and [the removed file](removed-lock-file-lets-two-in.md). The third is open.

**Test.** Its script is in `tests/known_issues/quick`.

**Cost.** None.

**Failed attempts.** None.
