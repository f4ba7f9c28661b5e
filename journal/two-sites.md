# Whose data is it?

**Problem.** Two sites both call a server `queue-0`. Pointed at the same Redis, the second fenced the first and
dequeued its job. A site has no ID, and its key changes.

| Option | Why not |
|---|---|
| A random ID in `site.toml` | People copy that file to make a staging site. Existing sites would need one agreed on every machine |
| The key's ID alone | A server that is down through a rotation would refuse its own data, and two sites may share a key |
| Always ask the name service whether the volume is bound here | Exact, but each such server would load the whole table at every start, and one that crashed before its first registration would be refused |
| A hash of the key's ID and the names' addresses, and the name service only if that differs | Chosen at first. But a copy of a whole site has the same hash, or the same binding, and the two took the data from each other in turn |
| **A token in the server's folder and in the database, new at each start, and the name service only if they differ** | Chosen. Data of 0.1.0 has none, and so takes the slow way once |
| Also refuse while the last owner's session is open | It would protect a running original from a copy on another machine. But a dead machine's session stays open for minutes, and would hold up the restore. Not built |

A folder needs no token, since opening it fences nobody: it says that it has been written to, and names then binds no new name to it.

A rebind used to keep the fences. Another site's ballots may be higher than ours, and would have fenced our processes for good.

## Settings that change

A timer would leave a window, so each commit reads the settings in its own round trip. Redis reports a log that was just
switched on like any other rewrite. The earlier test, a base size of 0, fits only a log that has never been written. The count of
`CONFIG SET` calls tells the two apart, at the price of waiting out an ordinary rewrite that follows a harmless change.
