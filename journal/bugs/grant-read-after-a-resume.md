# A lock that was granted before a resume passed for confirmed

**How it showed.** A process was paused while its `flock` was on its way. The lock was granted, lapsed and went to
another process. Once resumed, the first wrote to another server, and an update was lost.

**Found by.** A tester who tried to break [the fix for lost locks](lost-lock-writes-elsewhere.md).

**Cause.** The lock counted as confirmed in the life that read the answer, which can be the repeat of an old one.

**Fix.** It counts as confirmed in the life that asked.

**Test.** `test_a_grant_that_is_read_after_a_resume_may_have_lapsed`.

**Cost.** One more round trip after a wait for a lock that spans a resume.

**Second reader.** Read only, and saw no fault.
