# Timeouts went stale on crowded nodes

**How it showed.** [`storm` at full size](../runs/three-hundred-nodes.md#the-fifth-run) had 3,393 false timeouts among 66,994. The lab calls a timeout false if its server was up for the last 2 s before the program saw it.

**Found by.** The same scenario with four machines on three cores, and a log line at each decision and each delivery. It had 19 false timeouts among 2,968. The full run's trace was not kept, so that they share a cause is an inference.

**Cause.** Every one of 3,252 decisions was right: the server's shard was saying that it was down, and the call had used its allowance. But the news waited for the process's turn on the loop, and the program then waited for a core.
Its steps were 1.5 to 3.3 s apart, so a late server had been up for 2 s when the program looked. At 123 deliveries the shard no longer said that the server was down, and at 41 the answer had already come.

**Fix.** A timeout is confirmed just before it is logged. An answer that has come takes its place, and if the server has returned, the count starts again. The timeout of a blocking call stands.

**Test.** `LateNews`.

**What stays.** A timeout that has been logged cannot be withdrawn, so a starved program can still see it seconds after the server's return. Its server was then down for the whole allowance, but the lab counts it as false.
**That is most of them where programs lack cores.** Beside the build before it, with median calls of 2.8 s, the fix had 105 false timeouts among 2,315, against 74 among 1,659. That run also lost quorums, and was back after 84 s against 17.
Alone, with median calls of 0.1 s, an earlier form of it had none among 3,598. A cure needs a logged event that withdraws a timeout which the program has not yet seen.

**Failed attempts.** The first ran beside a build without it, and so did the other two together, on the same three cores of a machine with a load of 300 or more.

| Attempt | Outcome |
|---|---|
| Put a process that has a timeout ahead of the others for four jobs | 84 false timeouts against 85 |
| Hold a timeout back while its program waits for a core | Far worse. Each step then took one timeout, and the answers behind them waited. P9, P10 and P12 broke 2,055 times, where the other build passed |
| Judge the call again at its delivery, with the account that it had | A call whose allowance was spent still timed out while it waited for its own log, 24 s after the server's return |
