# A frozen or cut-off gateway served a revoked token

**How it showed.** With the link cut between a gateway and the leader of the tokens' shard, a revoked token made 272 transfers in 56 s. A gateway that had been frozen for 20 s made 20 transfers that were sent 15 s after `revoke` had succeeded.

**Found by.** A tester of release 0.4.0.

**Cause.** A gateway trusted its copy of the tokens for 60 s, whatever had made it old, and `revoke` waited for nothing. It read only from the leader.

**Fix.** The copy is a lease of one second, which `revoke` waits out. Any node passes a read on. [The design](../revoking-tokens.md) has the options.

**Test.** `tests/gateway/bearers_test.cc`, with freezes, cuts and random faults, and `test_nothing_is_served_without_a_good_token`.

**Cost.** `revoke` takes a second. While the tokens' shard has no leader, requests wait, and get 503 after 10 s. They used to be served for 60 s. On four nodes of a busy host, the slowest request took 1.9 to 4.0 s in four freezes of that leader, and under 0.1 s in two kills.
