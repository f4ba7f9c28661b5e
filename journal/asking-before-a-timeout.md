# Asking a pinned server before a timeout

**The problem.** A call to a replicated server that falls silent waits 30 s for a failover. A call to a pinned one must time out on time if the server is dead, so it timed out on any silence as long as its allowance.
But the node first pinged after 0.5 to 1.5 s, and first dialled again after 4 s. So a slow disk or a flapping link looked like a death.

| Option | Verdict |
|---|---|
| Give a pinned server the 30 s while the name service calls it running | The name service takes 20 s to miss a machine that has lost power, and P12 allows a timeout to be 5 s late |
| Give the 30 s after any sign of life since the call | The same, for a server that dies with a call in hand |
| Move the calls to a spare link that has been answered | Each move sends a large call again from its start, so a lossy link might never finish it. No timeout needs it |
| **Seek signs of life within the allowance** | **Chosen.** A dead server's timeouts of a second or more are as punctual as before |

**The rules** (`Channel::probe`, `calls/scouts.h`, `Timeouts::put_off_until`). They apply only while a call with a timeout waits for a pinned server.

- After 250 ms of silence the node pings. If that goes unanswered, it dials a spare link every 100 ms, which says only hello. It dials no more while the server's machine holds an unread one.
- No call times out until a ping is 750 ms old, or 3 s for an ordinary call while the machine acknowledges packets. So a shorter timeout is late at the start of a silence, and on time after that.
- An ordinary call to a server that refuses nothing times out only after a silence as long as its whole allowance. Shorter silences no longer add up.

**Cost.** A node dials a silent pinned server ten times a second for 10 s, and then less often, down to twice a second. The first calls to a frozen pinned server can time out up to 3 s late.

**Failed attempts,** both found by the simulator.

- A pause of a second after each answered spare link missed the next moment in which the link worked, since a reply on the old link had ended the excuse meanwhile. The pause now goes by the excuse.
- A relay's acknowledgements were taken for the server's machine's, which made timeouts 1.25 s late after a power cut.

**What stays.** A link that works for under 100 ms at a time can still be missed.

Two kinds of false timeout were not changed by this. Both were fixed later: [the first](bugs/launched-server-was-taken-for-dead.md) and [the second](bugs/starved-program-collected-a-stale-timeout.md).

- A server that has been launched, and has not run yet, gives no sign at all. In `starved-start-times-calls-out` it is stopped at once by a launcher that is not Perdure, so nothing tells it from a dead one, whose calls must time out on time.
  `perdure up` could signal for the servers that it launches, but it is as short of cores as they are, and with `--no-wait` it has gone by then. That was not built.
- A timeout that has completed a program's system call cannot be taken back, however late the program then gets a core. A logged withdrawal would reach only a program that was not waiting for the call. That was not built either.
