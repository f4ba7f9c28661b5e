# Calls were not relayed round a firewall that refuses

**How it showed.** Calls across a cut between two racks stalled for as long as it lasted, if it rejected connections and did not drop them.

**Found by.** Reading [the design](../relay.md#what-it-leaves).

**Cause.** A refusal passed for a stopped server, and counted as the direct path's answer in a trial.

**Fix.** Refusals that go on while the name service lists the server as running start a trial, in which they are no answer. A server that has stopped fails through the relays too, so it gets none.

**Test.** `Relay.SoTheyDoRoundAFirewallThatRefusesThem`.

**Cost.** Up to three dials a second for each node while a dead server is listed as running. If the last server that was dialled through such a relay has stopped, the host's others stay on the relay until the next dial.

**What remains.** A path that drops only large packets passes its trials.
