# A peer that died behind a closed window was noticed only after minutes

**How it showed.** It was the recorded cost of [keeping a peer that reads nothing](live-peer-cut-for-not-reading.md). Links with no heartbeat of their own, such as a node's to a stopped command, kept their backlog meanwhile.

**Found by.** The author of that fix.

**Cause.** Linux backs its probes of a closed window off to two minutes, and the link waited for two of them to fail.

**Fix.** The peer's kernel sends keep-alive probes of its own, every 15 s, also while its program is stopped. So a link with bytes waiting closes once `tcpi_segs_in` has stood still for three reviews, which is 30 to 40 s. On loopback, the count rose at least every 15 s for five minutes behind a closed window.

**Not chosen.** The node's failure detector knows only nodes, and already closes its own links.

**Test.** `DialledSocket.IsFoundSilentAfterThreeReviewsInARowWithNoPacket`. On a real site, a stopped `perdure logs` kept its link for 120 s, and the node closed that 30 s after the command's machine had gone.

**Cost.** A TCP proxy that sends no keep-alive probes, and reads nothing for over a minute, has its link closed.
