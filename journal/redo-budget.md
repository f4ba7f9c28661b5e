# A budget for what a node must redo

**Problem.** Each reference process computes for 2 ms a second, far under the 0.5 s that brings its checkpoint forward. But a node has 133, and redoing their bursts
and steps took about 1,150 of [a restart's 4,149 core-ms](restart-work.md).

| Option | Verdict |
|---|---|
| A checkpoint after a fixed 4 ms of CPU | A prototype on 0.2.0 gained 0.45 s, but took a node from 36 MB/s to 48, and would burden a node with few processes too |
| Move the periodic one to just after a burst | Free, but by arithmetic it leaves 2.0 bursts of 2.5. Built [later](#just-after-a-burst) |
| Share 0.5 s among a node's active processes. One that is over its share is saved every 3 s, just after it has computed | Chosen |

It yields to a congested node, and spares checkpoints of over 2 MiB and intervals that a user has set.

| Five machines on 8 cores of a busy host | Without | With |
|---|--:|--:|
| Bursts that a process redoes; steps | 2.4; 30 | 1.3; 20 |
| Back, s | 2.27, 2.20 | 1.79, 1.66 |
| Steady cores of a node and its programs | 0.909 | 0.927 |
| MB/s that it writes; sends | 51.9; 27.3 | 56.4; 30.5 |

The steady figures are of one run each, and understate the cost: the first seconds had no early checkpoints yet. Most of a checkpoint's cost follows its dirty pages, which follow time.

**What failed.** The period was first counted from the last checkpoint. After a stall of the disks, all were saved in one second, and nothing would have parted them again. Each life now keeps to its own random point.

## Only what is spare

**Problem.** On a full host the budget made 40% of the checkpoints, where the CPU was what held everything back. It also began 9 to 12 s after a restart, for all processes within 3 s.
Checkpoints then went from 130 a second to 245, and p99 to 50 ms, so the 30 s of quick calls that count as resumed began again.

| Option | Verdict |
|---|---|
| No budget | A restart of a roomy site would redo more for nothing |
| Judge by the node's own CPU time | Nodes may share a host, and so do its programs and servers |
| Judge by how late the loop is | That shows only once calls already queue |
| **Judge by the idle time of the cores that the node may use, and by how long small checkpoints take to store** | Chosen. The second covers all four replicas' disks and links |

Each life draws one of 30 ranks. Every 2 s the node lets in one more rank if the cores are under 35% busy. It drops half of them if the cores are over 45% busy, or if a small checkpoint took over 0.5 s.
A node starts with none, which replaces the rule that delayed each resumed life.

**Gain.** A full node writes about 6 MB/s less, by [these runs](shortcuts.md#what-it-gave). The step after a restart is gone in the unit test, and was not timed on a site.

**Costs.** A full host now restarts as the column "Without" above has it: a process redoes 2.4 bursts and not 1.3. A CPU quota of a cgroup is not seen, so a container on an idle host keeps the budget.

## Just after a burst

**Problem.** A full host has nothing to spare, and there the programs' redone bursts were the largest item of a restart: 560 of about 1,750 core-ms a machine.

| Option | Verdict |
|---|---|
| Let the budget spend cores that are up to 75% busy | Not built. The hosts that are slowest to restart are busier still, and it costs about 2% of a node's CPU |
| Take the checkpoint early whenever a burst falls in the last fifth of the interval | Not built. By arithmetic, bursts at random times would get about 8% more checkpoints and gain nothing |
| **Move a process's point in the interval once a burst has come at the same time before two checkpoints in a row** | Chosen |

Only a program whose timer divides the interval gains. For the reference load, the lab's traces gave the time from the last burst to the first step that was redone.
Its mean was 0.59 s before, and 0.24 to 0.26 s in three runs after, each with 80 processes. So a resume redoes about 2.2 bursts for 2.5. That is by arithmetic: the counts of so few processes were too noisy, and no restart was timed.
In the unit test, programs with bursts at random times or every 1.4 s get under 3% more checkpoints.

## Busy solvers

A checkpoint of over 384 KiB put the next one off until the program had computed for 0.9 s, whatever the disks could take. Now it does so for at most eight times as long as it took to store.
So on quick disks a solver redoes at most about 0.5 s again, if its write faults allow. [Earlier runs](checkpoint-scheduling.md#early-checkpoints) put that at 3.9 MB/s for 3.3. It was not measured again.

A JVM that rewrites 300 MB still redoes its whole interval. Saved every 5 s, it is already stopped for 5% of its time and stores 77 MB/s. Halving its redo would double both, so that is left to `--checkpoint-every`.
