# A full server starved some reads and renewals

**How it showed.** 32 processes of a node each had a transfer that waited for room. Of 20 others, which only read and renewed, 4 got no answer until there was room, and lost their leases.

**Found by.** A tester of release 0.4.0.

**Cause.** A full server hangs up, and each new connection has a credit of 32. The node sent the same refused calls first each time.

**Fix.** After a refusal, reads and the kit's own operations go first, and the callers that have just had a turn go last. The refusal names the calls that lack room, and their handles go behind their process's others, as they would in the server. A waiting renewal's [notice](../notices-of-renewals.md) goes with each hello, and keeps the pause between dials under 500 ms.

**Test.** `Outboxes.AfterARefusalThoseThatHaveHadNoTurnGoFirst`, `Outboxes.AndBeforeThemTheCallsThatNeedNoRoom`, `Hooks.WritesThatWaitForRoomHoldUpNoOtherHandleOfTheirProcess`, and the script `full-ledger-starves-reads-and-renewals`.

**Cost.** None known. A call to a full server can still wait up to 2 s for the next dial. On a disk that refuses writes while it shows free space, the whole batch is undone and the refusal names no call, so the reads beside those writes still wait.

**Failed attempts.** None. Refusing one call and keeping the connection would end that wait, but needs a new answer and a rule for the calls that follow it.
