# A slow link resent a large message for ever

**How it showed.** At a few Mbit/s, an append of 1 MiB was never confirmed, large calls never ended and timed their neighbours out, a copy was never seeded, a node never caught up, and `run` and `logs` never ended. The link stayed full.

**Found by.** Two testers of release 0.4.0.

**Cause.** Each protocol measured silence between whole messages, hung up in the middle of a long one, and sent all of it again.

**Fix.** [A link reports progress](../silence-in-bytes.md) to both of its ends. The log, calls, commands, seeding, mending, the gathering of spools, blob fetches, backups, the name service's clients and gateways all count it.

**Test.** The suites `SlowLink`, `SlowCommand`, `SlowUpstream` and `Trickle`, and `Seeding.OverASlowLink*`. The simulated network now has bandwidth.

**Cost.** Up to ten short packets a second while a long message crosses a slow link. A call that queues behind one waits instead of timing out. Trunks have a new version.

**Failed attempts.** None.
