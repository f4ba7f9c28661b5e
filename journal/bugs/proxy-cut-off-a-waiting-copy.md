# A COPY that waited for a lock was cut off

**How it showed.** A COPY of 100 MB waited 50 s for a row lock, and got 40001.

**Found by.** An outside tester of the proxy.

**Cause.** Linux applies `TCP_USER_TIMEOUT` to a live peer whose window stays closed.

**Fix.** The option is cleared after the login. The proxy gives up only once `TCP_INFO` shows 30 s with no acknowledgement, and unanswered probes or retransmissions.

**Test.** `Proxy.ACopyMayWaitForLongerThanADeadMachineIsGiven`.

**Cost.** A machine that dies while its window is closed may take some minutes to notice.

**Failed attempts.** None.
