# A server that had hung before was restarted ever later

**How it showed.** A ledger was frozen four times, with calm between. It served again after 8, 11, 21 and 41 s.

**Found by.** Outside testers of replicated servers and of the promises.

**Cause.** The patience doubles at each kill, in case one call takes that long, and nothing reset it within a ballot.

**Fix.** It is reset once a server has served for 8 s.

**Test.** `ReplicatedVolumes.AServerThatHangsAgainAfterServingIsRestartedAsSoon`.

**Cost.** A later long call is killed as often as the first was.

**Failed attempts.** None.
