# A killed holder's lock waited without limit for another server

**How it showed.** A paused holder was killed while another server that it had once used was down. Its lock stayed until that server was back, and `kill` blamed the lock's own server, which was running.

**Found by.** A reading of what else used the default term, before any release had the change.

**Cause.** The farewell waits one term for writes that may still land, and the default term had become endless. But each such write has a deadline within 30 s.

**Fix.** The farewell waits only until that deadline, unless a proxy may be committing. `kill` names a server that is in trouble first.

**Tests.** `killed-holders-lock-waits-for-another-server`, which failed before.
