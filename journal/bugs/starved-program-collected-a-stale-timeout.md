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

**Test.** `LateNews.OneThatIsLoggedIsOutdatedOnlyWhileItsServerIsBack`, and `test_a_timeout_is_withdrawn_if_its_server_returns_before_it_is_collected`. The simulated programs now ask too.

**Cost.** One more entry in the log for each timeout of an ordinary call. `poll` may report a handle whose timeout is then withdrawn, so that nothing is there to collect.

**Failed attempts.** An event that withdraws the timeout between steps was dropped on paper, since it would wait behind the collecting step as the answer does. [Three earlier attempts](timeouts-went-stale-on-crowded-nodes.md) failed.

**What stays.** A program can lose its core between the system call's return and its next instruction. No runtime can take a result back then.
