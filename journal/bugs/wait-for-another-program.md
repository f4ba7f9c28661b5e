# `wait` reported another process, or a discarded program

**How it showed.** `wait` gave 0 for a process that `run --replace` had killed. It also reported as parked a new program that was giving way to the old one.

**Found by.** The review of release 0.1.0.

**Cause.** It went by name, and took any parked state for final.

**Fix.** `wait` and the commands that follow output learn the process's origin first, and fail if the name has passed on. A wait goes on while an upgrade is going back.

**Test.** `test_a_wait_that_asks_again`, `test_wait_goes_on_when_a_parked_program`.

**Cost.** One more round trip for each process that has not exited.

**Second reader.** Froze a `wait` while its process was killed, removed and run again with status 0. It gave 137.
