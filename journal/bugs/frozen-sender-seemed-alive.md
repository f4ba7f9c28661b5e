# A frozen node behind a slow link seemed alive for up to 30 s

**How it showed.** A machine froze while it sent large records over a link of 4 Mbit/s. Its server ran elsewhere only after 5 to 30 s. On a quick link that takes under 3 s. Release 0.4.0 took under 2 s, since it gave up such a sender even while it ran.

**Found by.** A tester of the fixes after 0.4.0.

**Cause.** [Arriving bytes count as a sign of life](../silence-in-bytes.md). But the kernel of a frozen program goes on sending what it has taken, which was up to 4 MB for each link.

**Fix, in part.** The log's links set `TCP_NOTSENT_LOWAT` to 256 KiB, which is what a link flushes in one turn anyway. The kernel then held at most 470 KB for each, counting what was in flight. Eight runs took 3.8 to 11.9 s, where four had taken 5.5 to 23.8 s with the same script.

**What it leaves.** Those bytes still have to cross, at the link's share of the rate, which was about a sixth beside the pushes of blobs. A lower limit would cost quick links more turns, and would not shorten what is in flight. A full fix needs a sign of life that passes the queue, such as a question on a second link.

**Test.** `DialledSocket.OfAnUrgentLinkHoldsLittleThatWouldLeaveAfterAFreeze`. The script `frozen-sender-seems-alive-on-a-slow-link` still fails.

**Cost.** Not timed. In a burst, what the kernel does not take is copied into the link's queue, and leaves in later turns.
