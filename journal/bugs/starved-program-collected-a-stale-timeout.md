# A starved program collected a timeout long after its server's return

**How it showed.** `storm` had 355 false timeouts in [its last run at full size](../runs/three-hundred-nodes.md), whose trace was not kept.

**Found by.** The same scenario with four machines, 700 processes and 40 replicated servers on two shared cores, with 30% of the servers up to 14 s late. It had 36 false timeouts among 2,038.
A log line marked each decision, its entry in the log, the system call that collected it, and each node's first word of a server's start.

| After the launch of a late server's `up` | Over the eight servers that had timeouts |
|---|--:|
| A node heard that it was starting | 0.27 to 0.52 s |
| The last timeout was decided | at most 0.35 s |
| The last was logged | at most 0.51 s |
| The last was collected | 0.54 to 3.3 s |

All 36 were on these servers. None came from a wrong decision, a flapping link, a shared grace or an unannounced start. From the log to the collection took 1.1 s at the median, and up to 6.2 s.

**Cause.** A logged timeout stood until the program came for it, and a program with no core came seconds later. Its step then ran before the news that waited for it, so even an answer that had arrived did not help.

**Fix.** The system call that would report a timeout first asks whether it is still true, and the answer is logged. If the reply has come, or the server was away and is back, the call waits on with a new count. A blocking call's timeout stands, as does that of a cancel.
So does one whose server stayed away for 5 s beyond the allowance.

**Test.** `LateNews.OneThatIsLoggedIsOutdatedOnlyWhileItsServerIsBack`, `LateNews.OneThatIsLoggedStandsIfItsServerStayedAwayFarLonger` and `OutdatedTimeouts`. The simulated programs now ask too.
An end-to-end test passed before the limit of 5 s came, with a replay of the withdrawal. It was taken out, since its set-up would now have to finish within that limit, and once took 5.4 s.

The same storm and seed ran again on the same two cores, which other work shared, so the runs' loads differ. Each broke P9 and P10, as so starved a site does.

| Build | Median call, s | Timeouts | False | "Never timed out" |
|---|--:|--:|--:|--:|
| Before | 3.5 | 2,038 | 36 | 7 |
| Any stale timeout is withdrawn | 3.4 | 1,328 | 20 | 118 |
| The same, traced, with later changes to the node's loop | 4.0 | 1,220 | 0 | 93 |
| The same, but it stands after a long absence, as shipped | 4.7 | 907 | 40 | 325 |

In the traced run no timeout was collected after its node had heard of the start, against 427 before. The 20 of the untraced run are not explained. They fell on about nine steps, which may have waited for a core after their collection.
The last column counts calls whose server was down for over 7 s, and whose program saw no timeout. In the one that was examined, the program took no step for 7 s. A withdrawal can add to them, which is why a timeout now stands after so long an absence.
But an answer takes the place of an uncollected timeout in any build, and in the last run, where the programs that were examined took steps 3 to 7 s apart, both counts were the worst.
**So these runs do not show a gain in the totals.** They show only that the traced cause is gone. A run on hosts of their own is still needed.

**Cost.** One more entry in the log for each timeout of an ordinary call. `poll` may report a handle whose timeout is then withdrawn, so that nothing is there to collect.

**Failed attempts.** An event that withdraws the timeout between steps was dropped on paper, since it would wait behind the collecting step as the answer does. [Three earlier attempts](timeouts-went-stale-on-crowded-nodes.md) failed.

**What stays.** A program can lose its core between the system call's return and its next instruction. No runtime can take a result back then.
