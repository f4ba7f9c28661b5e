# A node's outage ended an open transaction's session

**How it showed.** With `idle_in_transaction_session_timeout = 10s`, a program that was away for 12 s found its connection closed.

**Found by.** An outside tester of the proxy.

**Cause.** The proxy passed 25P03 on, whoever had caused the wait.

**Fix.** It is a break if the program has just been resumed, or was slow to take output or confirm a commit. A program that idles by itself still gets the error.

**Test.** `ProxyRebuilds.ATransactionThatTimedOutWhileItsProgramWasAwayIsRedone`.

**Cost.** None.

**Failed attempts.** None.
