# A live holder's standing lease lapsed

**How it showed.** A server made with the kit lent a thing with `Context::stand`. Its holder ran on, and after the term a rival got the thing too.

**Found by.** An outside tester of the client libraries.

**Cause.** Nodes renewed only the leases of file locks.

**Fix.** The outcome of the call says that its caller has a standing lease, and gives the term. The node keeps that in the image, and renews until the server says that the lease has ended.

**Test.** `test_a_standing_lease_is_renewed_on_a_server_that_has_no_files`.

**Cost.** One more field in outcomes and images. A lease that a server grants to another process than its caller is renewed only once a call of that process has started a term.

**Failed attempts.** None.
