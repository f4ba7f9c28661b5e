# Moving a volume shard without stopping its servers first

## Problem

In release 0.4.0 the owner waited up to 1 s for its heir's spools. It then stopped its servers, waited until they had closed their copies, committed a rest, and resigned, after 3 s at the latest.
A shard is moved because its owner is slow, so each of those steps was slow too, and the servers' threads that took them had the priority of programs. The heir might not have opened its copies or started a server host.

The logs of one `rack-gone` at full size, from before these changes, show only what follows the resignation. It had 81 such moves:

| In ms | Median | 90% | Longest |
|---|--:|--:|--:|
| From the resignation until the heir owns the shard | 120 | 296 | 689 |
| From then until a server has opened its copy | 64 | 145 | 614 |

The start's commit and the name service follow. A replica of that sends a batch only every 300 µs for each subscriber, which is over 20 ms at that size, and a server may pass two replicas.

## Options

Only the chosen one was built. The others were judged by counting steps.

| Option | The pause | Verdict |
|---|---|---|
| Stop the servers once the heir is ready, and wait only for their word that they are silent | A trip to the server host, a commit, the election, the last flush, the start | The giver is still in it twice |
| Hold back writes after the rest, so that the heir can flush and close its copies during the election | A commit, the longer of the election and the flush, the start | It saves about what the commit costs on a healthy giver, and loses on a slow one |
| **Give no leases for the last steps, and log the rest while the servers run** | The election, the last flush, the start | Chosen. The giver only has to send its resignation. Reads take a round trip to a quorum for about 300 ms |
| The heir's server takes the log's tail into memory, with no flush and no second opening | The election, the start | It would save a few syncs. It needs a second way to apply a record, which must agree with the first on spools, digests and records in parts |
| The old servers go on through the new owner, and move later | Two pauses, of an election and of a start | No shorter in sum |

At first each server was to acknowledge that it had given up its lease. That is needless: the word travels with each confirmation, so the owner knows when the last lease ends. It also means that a frozen server holds up no move.

| Rule in `models/failover.pml` | Without it |
|---|---|
| `rest_gives_no_lease`, `rest_ends_lease` | The old server reads on after the heir's write |
| `ask_each_time` | The same, with no lease at all |
| `rest_is_revoked` | An owner gives the move up and crashes later, and its successor does not wait |
| `resume_after_commit` | The successor has the rest, but not its end |

The heir is asked twice. The first answer may take seconds, and the second leaves it only what came in during one flush.

## Callers

The old server still has a link from each caller, and could name its successor. But it would hear of that through two nodes, the second of them the slow one, and the name service is no further.
So that stays the way, and after a calm a replica sends 32 changes with a gap of 2 ms. A first try allowed eight batches with no gap, which doubled the batches in a storm of registrations.

A caller that has no trunk to the heir's server host still makes one handshake first.

## What it gains

In the joined simulation, with workers that take 800 ms a job on the giver, callers wait for under 50 ms. `tests/hosting/hand_over_test.cc` and `tests/joined_sim/server_move_test.cc` strike at each step.

One `site-restart` at full size, on other hosts, had 166 such moves. Elections had become quicker too, by another change.

| In ms | Median | 90% | Longest |
|---|--:|--:|--:|
| From the resignation until the heir owns the shard | 44 | 103 | 478 |
| From then until a server has opened its copy | 77 | 151 | 775 |

**So the opening did not get quicker, and the pause is still longer than an election.** What has gone is the part before the resignation, which no log shows. The start's commit and the word from the name service come on top.
Neither the lab nor the logs measure the whole pause of a server's callers.

On five lightly loaded nodes with disks in memory, the opening takes 5 to 20 ms. A profile of it is flat, and a shard's seven servers share the cores that are left.
It did show that a copy's first server made its reserve of space, with two syncs. The heir now does that beforehand, which the run above lacked.
To reach the length of an election, the heir's server must be open before the election and take the tail into memory.

## Costs

- A move takes at least a lease longer from its request, though nothing pauses meanwhile.
- A site whose heirs all need over 10 s drains only after several attempts.
- The rest is no longer a summary, so a trim can drop it. The heir then waits for a lease.
