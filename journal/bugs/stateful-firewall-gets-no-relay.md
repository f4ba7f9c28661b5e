# A firewall that let old connections go on got no relay

**How it showed.** A firewall between two racks refused or dropped new connections, but not established ones. While a node still talked to one server on a
host, its first calls to another there waited for good.

**Found by.** An outside tester of the core.

**Cause.** Any message from a host ended the doubt about the path to it, though it came on a link from before the rule.

**Fix.** While a server of a host has not answered a direct dial, only the first message of a new link ends the doubt. The trial is as before, so a relay is
used only if it reaches that server well before a direct dial does.

**Test.** `Relay.AndRoundOneThatLetsOldLinksGoOn`. `Relay.AServerThatIsPausedOrDeadDoesNotHaveItsNeighboursRelayed` guards the other side. The tester's
script, with nftables, passes with either kind of rule.

**Cost.** All of the node's links to that host move to the relay, the sound ones too. A server that takes no connection, beside others that answer, now gets
trials: at most three dials a second from each node.

**Not tried.** A rule that bars one server's port alone. By reading, calls get through, but the host may change paths every few seconds.
