# What cheaper nodes and quieter restarts gain

## The question for separate hosts

One machine hides what packets and syncs cost, and its nodes all run at one speed. At `thirty` of `workloads/growing.toml`, on 15 hosts of four cores, earlier releases had no slack and broke P3.
Do the smaller checkpoints, the log's direct writes, the failure detector and the new placement give it slack, and how soon is it back from a real power cut, in turn with 0.3.1 on the same hosts?
Fewer hosts would not do: the rack rule and the spreading of copies need more than 16 nodes.

A second question came from those runs: the last processes came back later than under 0.3.1. Which change does that? It shows only on full hosts with real disks and tunnels, so it needs the same size.
