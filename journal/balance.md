# Balance by memory and load, and what a move costs

## Problem

Homes were evened out by counts alone. Nodes reported neither their size nor their use, so a machine with a quarter of
the memory got a full share, and two large processes on one node stayed there. A machine that was added to site.toml
already got an equal share.

## Options

None but the last was built. The verdicts are from reasoning.

| Option | Verdict |
|---|---|
| Weights in site.toml, used when the shards are first placed | Knows nothing of use, and a weight that is forgotten is silently wrong. Kept only as an override of the size. |
| Move only when a node is over a threshold | A fleet that starts fills a small machine within seconds, before any move. |
| Move single processes | A process's shard follows from its name, and its log is the shard's. It would need a directory, and a transfer between two logs. |
| One pressure for each node, from its size, its shards' use, and an allowance for each shard | Chosen. |

The allowance is a quarter of the site, shared equally among the shards. It makes one rule of two: an idle site is
spread by size, and a busy one by use. It also hides noise. The price is that the spread of use is not the best
possible. In `ShardsThatFillOneNodesMemoryAreSpread` a full node falls from 8 GiB to 4, where its neighbours hold 2 or 3.

## Two rules that could fight

The coordinator also brings shards back to where a new site would have them, for the sake of fixed partners. That
would undo each move for balance. Allowing a return only if it leaves the balance good fails too: a rack that takes its
roles back passes through states that are uneven by a whole shard. So misfits are judged by the pressures that the *ideal*
placement would give, which no move changes, and each shard belongs to one rule or the other.
`ItComesToRestWhateverTheSizesAndUses` checks that over random sizes and uses.

**Wrong at first.** A move was chosen by the higher of the two pressures that it leaves. For a very small machine that is
the giver's whichever node takes the shard, so a fuller member was chosen, and the shard later moved again.

**Found on separate hosts.** In one run of six at 120 nodes, two shards moved as the fleet was starting, and came back 15 s later. CPU
time was averaged over 20 s, about as long as the start. It is now averaged over 100 s. A test has the case, but that run has not been repeated.

**Found again at 60 nodes.** One host needed 1.7 times the CPU of the others, and 245 processes moved under a steady load, though no node's shards
took half of its cores. Each move paused them for about 200 ms, and gained nothing. CPU time now counts only beyond that half. We rejected a switch
that turns balancing on once some node is short: the moves would turn it off again, and the shards would come back.

**Slow hosts kept a full share.** A record counted for 100 µs on any machine, servers for nothing, and stolen cores for whole ones. A node now shares its measured CPU time among its shards by their records,
and reports only the cores' time that it is given. We rejected shrinking its size by all that its shards do not explain: much of that moves with them, so they would come back. Only unit tests have run this.

## The pause

A rack's shards came home only after 36 to 58 s, and we took that for a slow hand-over. It is 20 s of calm, and then one
shard in 200 each second. In the lab at `tiny`, each of 30 moved processes paused for 8 ms at the median and 38 at most, and
the last was home after 37 s. At 120 nodes on separate hosts, two runs each moved 1,600 processes, with median pauses of 93 and 99 ms,
and longest of 396 and 280. We kept the pace: the survivors carry a ninth more meanwhile, and a faster one would show in the site's p99.

The pause is long beside a large process, since a shard stops as a whole and waits for every checkpoint. Now a large
one takes a checkpoint first, while all still run. Six moves each, by `tools/benchmark/moves.py`, on a busy host:

| The small program's neighbour | Before, ms | After, ms |
|---|---|---|
| 256 MiB, rewriting 10 MiB/s | 198, 105, 56, 94, 51, 39 | 66, 53, 30, 34, 63, 26 |
| 512 MiB, rewriting 40 MiB/s | 283, 243, 221, 146, 207, 72 | 100, 60, 33, 55, 37, 26 |

Now every process does so, since a shard also waited for any unhurried checkpoint that was under way. One of five nodes with 133 processes each was drained, in three rounds on a quiet machine:

| | Median pause, ms | Longest |
|---|--:|--:|
| No early checkpoints | 109; 119; 140 | 185; 226; 264 |
| One for each process | 103; 91; 83 | 154; 179; 162 |

**The aim of 50 ms is missed.** A last checkpoint, an election and a restore of the whole shard are still inside the pause. A [rehearsal](rehearsals.md) would take out the first and the last, but a last checkpoint voids it.
So processes would stop without one, and the heir would replay. That was not built: a move would then repeat steps, which is just how the checker tells a failure from a move.

Not built either: having the heir dial the shard's servers beforehand. A process runs before its handles are connected.

## The checker's figure was wrong

The time to resume ends at the first moment when every process that went down is back, and 30 s of good service begin. The
checker took each later hand-back for another time down. So `dark-rack` showed 38 s for a site that had served since 3.7 s,
and the figure would have improved if shards had never gone home.

It was also too lenient in one way. A paused process offers no calls, so a pause left next to no trace in the windows.

| Option | Verdict |
|---|---|
| Ask the runtime which moves were planned | The lab takes no word of the runtime's. |
| Ignore every life after the first that was ready | A needless failover, or a move of 10 s, would cost nothing. |
| Tell a move by what can be seen: no step repeated, no fault on its machine, and back within 1 s | Chosen. Anything else is a time down, as before. The calls that its pause put off are added to the windows. |
