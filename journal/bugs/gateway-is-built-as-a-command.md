# A gateway lost its servers where a node would not

**How it showed.** A gateway gave 503 for good after a cut between it and a server, after the name service's replicas had moved, and after a failover with no replica running. Programs on its machine carried on each time.

**Found by.** A tester of release 0.4.0.

**Cause.** It had a command's client, which has no relays, asks no node for addresses, and reads `site.toml` once.

**Fix.** It has a node's table of names, which it does not save, and a node's paths. It follows edits of `site.toml`.

**Test.** `test_it_needs_no_name_service_to_find_a_failover`, and the scripts `gateway-is-not-relayed-round-a-cut`, `gateway-loses-the-moved-name-service` and `gateway-misses-a-failover-without-names`.

**Cost.** None was measured.
