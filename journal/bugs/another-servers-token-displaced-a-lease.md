# A lease of another server displaced a guard

**How it showed.** A C++ program held two leases on one ledger, and one on another whose token equalled the first's. A transfer under both of the former was accepted after the first had passed to a rival.

**Found by.** A tester of release 0.4.0, whose script forces the tokens to meet.

**Cause.** The library looked up what a lease is on by its token, for the whole process. Tokens are unique only within a server.

**Fix.** A `Lease` keeps its subject, and `under(lease)` uses that. For a bare token that two leases share, the lookup gives a subject of its own, which displaces no other.

**Test.** `Lease.ATokenThatAnotherServerAlsoGaveDisplacesNoGuard` in `tests/wrapper/cases.cc`, and `lease-of-another-server-displaces-a-guard`.

**Cost.** A program must be rebuilt to get the fix, since the library is in its headers.
