# A close waited for another file's server

**How it showed.** One child closed a locked file while its server was down. Another child, which used only a second server, then hung in its own `close` until the first server was back. A parent also could not reap a child that it had killed in a wait for a lock. Release 0.4.0 carried on in both cases.

**Found by.** A tester of the fixes after 0.4.0.

**Cause.** A call or exit waited for every [release](../releases.md) up to its own, whoever had begun them. And each file that had ever asked for a lock began one.

**Fix.** A call or process remembers the stretch of numbers that it has begun, and waits only for that. A file gets a number only if it holds a lock, or has a request whose answer is unread.

**Test.** `Releases.HoldUpNoLaterOne`, `Releases.NobodyWaitsForOneThatHasNothingToFree`, `close-waits-for-another-servers-lock` and `killed-waiter-is-not-reaped-in-an-outage`.

**Cost.** None.

**Failed attempts.** None.

**Still open.** If a process begins a release while an earlier one of its own is unfinished, its exit also waits for any that others began between the two.
