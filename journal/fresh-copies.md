# A very fresh copy of a server's disk

**Problem.** A server's disk is swapped for a copy taken under about 2 s before the server stopped. The name
service has heard of nothing later. Release 0.1.0 admitted it, and a command spent the same 100 cents twice.

Nothing on a disk can say that it is old. The only witnesses of its last commits are the callers who got the
replies. So either someone else hears of each commit before its reply leaves, or every possible caller is
asked at each start. The first release weighed these, built none, and made it an assumption:

| Option | Why not |
|---|---|
| Sync each commit's number on the name service before replying | A round trip and a second sync for every write, and calls stop when names are down |
| Ask only the shards that the server has fences for | The copy lacks the fences of the newest callers |
| Serve known callers at once, and hold back new ones for a few seconds | A known caller that saw nothing later is served from the copy all the same |
| Notice a copy by its files' birth times, and pause | It misses snapshots of a block device or a virtual machine, which are the copies that can be this fresh |
| Report progress every 50 ms and not every 500 | 80,000 messages a second on a site of 2,000 servers, to shrink a gap that stays open |
| At a start, serve nobody until every shard has said what it saw | It seemed to need every election, and a link from every server to every node |

The last reason was wrong twice. Names can ask once for all the servers that start together, and a replica
can answer without an owner.

## Who must answer

| Rule | Result |
|---|---|
| Any two of a shard's four replicas | They hold all that is committed, but not all that will be. A reply in the missing owner's tail, or in a frozen node's socket, is committed after the copy has been admitted. Spin finds both: `wait_while_writing` and `hang_up` |
| Each shard's owner | Complete, but every server waits for the slowest election, and two dead machines that share a shard would keep a whole restarted site from serving. Not built |
| All four, or else the owner | Not complete either: an entry of a crashed owner can lie in a member's socket while that member answers. Not built |
| The two fence the others out with a new ballot | Complete with no wait, but a change to the store's protocol, and unsafe with an old disk. Not built |
| **Two replicas, and the owner only if the log shows a write to this server with no reply** | Chosen. A write leaves only after a commit, so saying so first costs no wait |

A snapshot of a machine rolls back its node with its servers, and that node and the lagging fourth member can both lack a
commit. So two answers suffice at once only from proven replicas. Otherwise a third gets one second.

The check is in the name service and not in the server, before the table is touched. Had the copy been
entered first, the right disk would be refused afterwards as a second incarnation of that number.

A command's save is not enough alone: the copy may be admitted between the reply and the save. Hence the
second trip to the server (`confirm_after_save`).

At first only a command's writes were saved. But a balance that it printed could show a write whose own reply was lost, and a copy
without that write then printed an earlier one. Now reads and refusals are saved too. With no node to save them we could have refused, but
an operator needs to read most when nodes are down. Nothing can write then, so waiting out the name service's lag is enough.

## Where it is in the log

| Option | Why not |
|---|---|
| Read the positions that processes already log with each answer | They name no server, go with a purged process, and would have every replica parse every batch at a restart |
| A record of its own for each change | About twice the records |
| **A rider on the next record, and a summary before any is forgotten or trimmed** | Chosen. A summary is an empty `Tick`, which 0.1.0 skips, so the format keeps its version |

## Cost

Eight nodes, 16 servers and 40 processes that pay in a loop, after `kill -9` of everything. Seconds from `up`, by the
parts' own timestamps: the median and range of seven restarts, alternating between the releases. The machine had 32 cores and a load of
130 to 250, and the new build holds other changes too, so only the first two columns say much.

| | Median server admitted | Last server | Median process has paid again | Last process |
|---|---|---|---|---|
| 0.1.0 | 0.13 (0.06 to 0.27) | 0.18 (0.11 to 0.31) | 0.38 (0.26 to 0.78) | 0.48 (0.29 to 1.36) |
| With the check | 0.22 (0.16 to 0.41) | 0.36 (0.25 to 0.49) | 0.46 (0.34 to 0.76) | 0.63 (0.39 to 0.92) |
| 0.1.0, two nodes off | 0.06 (0.05 to 0.08) | 0.10 (0.07 to 0.13) | 0.30 (0.24 to 0.55) | 0.36 (0.27 to 1.25) |
| With the check, two nodes off | 0.23 (0.15 to 0.34) | 0.39 (0.19 to 1.12) | 0.42 (0.22 to 1.12) | 0.46 (0.26 to 1.21) |

Servers now wait for nodes, which start more slowly than they do. The two nodes were the same each time, so they will
have owned shards mostly in the first of those restarts. `perdure ledger transfer` went from 19 to 26 ms, as medians of 40.

The lab's `dark-rack` at `tiny` passed twice, once with databases, and every handle answered after 2.2 and 2.3 s. With so few servers
most were being written to by a shard of the dark rack, and waited 1 to 1.4 s for its election, as its processes did.

The first pacing began a round whenever the last had its answers. With 300 simulated nodes, 2,400 shards and 500 servers that start over
half a second, it asked each node 62 times, in 2.5 s of CPU time for the replica and the nodes together. With pauses that grow with the site it
asks about 8 times, in 0.2 s. No real site of that size has run it.

The lab's last step started servers with no nodes and waited for them to register, which now took its whole minute.

## Since

[Volume shards](volume-shards.md) have replaced this check, since one shard without a quorum stopped every server.
