# A closed session's password stayed on disk

**How it showed.** A child committed under a file lock, the proxy restarted, and the idle child was killed. Its password stayed in `committers/` while the job ran.

**Found by.** A tester of release 0.4.0.

**Cause.** Only a running session, or the end of the whole process, removed the file. The restarted proxy had no session for that handle.

**Fix.** The file's name ends in its connection's handle. A close that finds no session ends that handle's committers.

**Test.** `test_a_session_that_is_closed_after_a_crash_leaves_no_password`, and `closed-sessions-password-stays-on-disk`.

**Cost.** None.

**Failed attempts.** None.

**Still open.** A file of release 0.4.0 or earlier names no handle, so it stays until its session is rebuilt or its process ends. So does one whose removal a second crash cuts short.
