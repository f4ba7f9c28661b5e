# Two name replicas for each client

**Problem.** A rack goes silent and sends no resets. A client of one replica learns that only from a
timeout, and a server that restarts meanwhile stays unfound for as long. The resume target has no room for
it.

**Options.** These were reasoned, not built side by side.

- One replica for each client, with a short heartbeat. 2,000 servers would each beat several times a
  second, and a 300 ms stall would still set the floor for detection.
- Every client on every replica. A prototype put a replica that accepts every server at 0.6 to 1.3
  core-seconds at a restart, and more replicas would not lower that.
- Two for each client, with the replicas following each other. One loss leaves a path from every server
  to every node, and more replicas share the handshakes.

**Choice.** The third. Heartbeats only restore the spare path, so they are slow: 1 s for nodes and 5 s for
servers. In simulation a new incarnation is found within 100 ms with a replica dark.

**Wrong guess.** A replica first saved its cache 50 ms after a change, and not at exit. A new site that was
stopped at once then needed etcd at its next start. It now saves after 20 ms, and when it stops.
