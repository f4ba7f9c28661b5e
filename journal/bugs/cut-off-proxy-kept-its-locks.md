# A proxy that was cut off kept a lock for good

**How it showed.** A rebuilt session waited for ever for its own earlier backend's lock.

**Found by.** `ProxyRandom`, with 700 seeds.

**Cause.** A rebuild with no redo ran statements before the program knew of its backend. If that answer was lost and the proxy lived on, nothing ended the backend.

**Fix.** Every rebuild hands over its notes before it runs a statement.

**Test.** `ProxyRebuilds.AProxyThatIsCutOffInItsFirstTurnLeavesNoLock`.

**Cost.** One more call at each rebuild.

**Failed attempts.** None.
