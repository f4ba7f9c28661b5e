# An unlock waited for a change that its lock had never guarded

**How it showed.** A child was killed in a call to a frozen server. Its parent then took a lock on another server, and could not release it.

**Found by.** A reading of the fix for writes that outlive their lock.

**Cause.** An unlock waited for every abandoned change of the image.

**Fix.** Those count as other stray writes do: only if they began after the grant, and before the unlock.

**Test.** `test_an_unlock_does_not_wait_for_a_change_that_was_abandoned_before_its_lock`.

**Cost.** None.

**Failed attempts.** None.
