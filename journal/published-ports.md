# Published ports

Nothing outside could connect to a process, so a program's health check and its Prometheus page were out of reach.
The options below were judged by reading the code. Only the chosen ones were built, and nothing was timed.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a connection enters | One more network call, `network_accept`, which opens an ordinary outside connection. The gate, the log and the reset at a resume all apply unchanged | A relay into a loopback connection of the image needs a second set of buffers, and its own rules for half-closed connections |
| Who holds the host's listener | The node's `Process`. The port is bound before `run` returns, so the next `run` finds it taken. Callers wait in the backlog during a resume on the same node | A life would bind it only after its restore and replay, and would get another free port at each resume |
| A port that is taken after a move | The process runs on, `ps` says why, and the node keeps trying | To park it, or to fail its `accept`, would let a metrics port stop the work |
| The list of targets | A names part asks the nodes each time | A name for each port would be pushed to every node. A list on each node would put every node in Prometheus's configuration |
| A reply that is cut | The caller gets a reset | Status 74, as for outgoing connections, would let any caller fail a job by not reading |

Two `run` commands that race for one port can both pass the check. The loser then runs without the port, as after a move.
