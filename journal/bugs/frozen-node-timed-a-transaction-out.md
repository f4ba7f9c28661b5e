# A frozen node timed a proxied transaction out

**How it showed.** A transaction never idled for a second. Its node was stopped for five, and `idle_in_transaction_session_timeout` ended its connection.

**Found by.** An outside tester of the proxy. It was a known issue.

**Cause.** The kernel tells the proxy how long the program paused, by a clock that runs through a freeze.

**Fix.** It takes off the time for which the node stood still, so the proxy rebuilds the session as after any outage.

**Test.** `test_a_frozen_node_times_no_transaction_out`.

**Cost.** A log entry after each pause of over 0.5 s. A node wakes four times a second for an hour after it has heard from a proxy. A freeze of under 0.75 s may be missed, as is a later one.

**Failed attempts.** None.
