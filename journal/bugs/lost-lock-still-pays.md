# A transfer landed after its lock had gone to a rival

**How it showed.** Two programs paid an invoice under one `flock`, if it was unpaid. The first one's transfer waited for a stopped ledger, and it was paused past its term. The second paid. Once resumed, the first paid too.

**Found by.** An outside tester of the promises.

**Cause.** Locks were confirmed only when a call started. Nothing checked a call that was sent again, or that lay in a socket.

**Fix.** A write names its locks' leases, outside its fingerprint. The node gives it a deadline by its server's clock, before which they cannot lapse, and the kit runs nothing past one. The node sends a late write again while the leases stand. After a loss it sends it as cancelled, to learn whether it had run, and else answers `EIO`.

**Test.** `Deadlines.*`, `test_a_transfer_that_waited_is_made_only_if_its_lock_still_holds`, `test_a_transfer_that_lay_at_a_frozen_ledger_is_not_made_after_its_lock_has_gone`, and `models/write_deadlines.pml`.

**Cost.** About ten bytes and a reading of the clock in each reply. One more round trip for such a write on a new connection, or one that has been idle for a minute. A write waits while its server takes longer than a lock's term to get to it. None was measured. Bytes that a TCP socket has already taken are still not fenced.

**Failed attempts.** None were built. A check before each resend misses a call that is already on its way. Keeping the lock until the write is answered lets a paused holder keep it for ever. Having each next holder carry the revoked tokens needs them stored at every server, with no time at which to drop them.
