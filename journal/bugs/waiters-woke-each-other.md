# Two waiting calls hung a kit server

**How it showed.** Two calls that each cancelled a booking, woke the waiters and then had to wait kept the server spinning for good.

**Found by.** An outside tester of the clients and the kit.

**Cause.** The wake of a call that waits was not undone with its changes.

**Fix.** A call's wakes take effect when it ends, unless it waits.

**Test.** `Hooks.CallsThatWaitDoNotWakeEachOther`.

**Cost.** None known.

**Failed attempts.** None.
