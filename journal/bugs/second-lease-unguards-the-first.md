# A second lease unguarded the first

**How it showed.** `ledger.under(a).under(b).transfer(...)` was accepted after `a` had ended, in C++ and in Python.

**Found by.** An outside tester of the client libraries.

**Cause.** A handle had room for one token.

**Fix.** It keeps one for each object and name, so a lease that is acquired again replaces the old one. The tokens travel as a request's last numbers, which keeps the layout of `perdure_request`, and the kit checks them all.

**Test.** `Leases.ACallUnderSeveralNeedsThemAll`, `Lease.AHandleStaysUnderEachUntilThatNameIsAcquiredAgain` and its Python twin in `test_writes_under_locks.py`.

**Cost.** A program that put one handle under lease after lease, of different names, now gets `ENOLCK`. The audit table has one token for each call. A server built with an older kit refuses a call under several.

**Failed attempts.** None.

**In C++, a token lost its name.** A tester read that a token whose `Lease` had been destroyed was never replaced by name, so the handle gave `ENOLCK` for good.
The table of names now keeps the last 1,024 leases that have gone. `Lease.TheTokenOfOneThatIsGoneIsStillReplacedByName` failed before.
