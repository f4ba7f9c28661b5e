# The check's holder of a lost lock never got its cue

**How it showed.** The trial `host_takes_lock` stood still for 90 s, and called `progress` broken.

**Found by.** A run of the check after a change to the storage server's locks.

**Cause.** Its client asked for the cue over TCP. Since [sends are fenced](lost-lock-still-journals.md), that fails until it lets go of the lock.

**Fix.** The cue is a signal. The client expects the same outcomes.

**Test.** The trial itself, in which `lock-gaps` now holds.

**Cost.** None.

**Failed attempts.** None.
