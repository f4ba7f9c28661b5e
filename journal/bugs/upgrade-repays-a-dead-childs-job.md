# An upgrade returned the job that a dead child had paid for

**How it showed.** A child paid for a job and died while the queue's server was down. Its parent was upgraded, and the new program paid again.

**Found by.** An outside tester of the client libraries.

**Cause.** The child's close said "acted on", but an upgrade did not wait for closes. Its farewell then returned everything.

**Fix.** The program is held at its point until each close that tells of a change is answered.

**Test.** `test_an_upgrade_waits_for_the_close_that_sets_a_dead_childs_job_aside`.

**Cost.** A queue that is down delays such an upgrade, as any other write's server does.

**Failed attempts.** None.
