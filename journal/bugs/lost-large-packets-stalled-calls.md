# A path that lost only large packets stalled calls

**How it showed.** With packets of over 1,400 bytes dropped between two machines, a write of 8,000 bytes never ended, and no relay was used.

**Found by.** Reading the design, after [another fix to relays](refused-calls-were-not-relayed.md).

**Cause.** There were three. A trial's direct dial sent only short packets, so it passed. Any short reply from that host settled the doubt. And if replies were lost, the node's own bytes were acknowledged, so it took the server for slow and made no trial.

**Fix.** A trial sends 9,000 bytes, and the server sends them back. The doubt of a link that has stalled for two ticks is settled only by that link, by a long message that moves, or by a trial. A server that answers a scout but not its link is doubted too.

**Test.** `Relay.SoTheyDoRoundAPathThatLosesOnlyLargePackets`, and the script `lost-large-packets-stall-calls`.

**Cost.** Each of a trial's three dials carries 18 KB, and so does the direct dial that a relayed host gets every 2 s.

**What remains.** Commands use no relays.
