# A killed holder's lock waited without limit for another server

**How it showed.** A paused holder was killed while another server that it had once used was down. Its lock stayed until that server was back, and `kill` blamed the lock's own server, which was running.

**Found by.** A reading of what else used the default term, before any release had the change.

**Cause.** The farewell waits one term for writes that may still land, and the default term had become endless. But each such write has a deadline within 30 s.

**Fix.** The farewell waits only until that deadline, unless a proxy may be committing. `kill` names a server that is in trouble first.

**Tests.** `killed-holders-lock-waits-for-another-server`, which failed before.

**Second reader,** by reading alone. `test_a_lock_outlasts_the_transfer_of_a_holder_that_is_killed` now excuses a free lock from 30 s after it saw the transfer waiting. The transfer's own deadline is no later, so the test is as strict as the new rule allows.
A run that stalls for those 30 s checks only that the lock is freed in the end. As before, the test looks once, just after the kill, and never reads the balance.
The new script asks only that the lock is freed. So a farewell that waited for a few seconds in place of 30 could pass both, though a transfer might then land under a rival's lock.
