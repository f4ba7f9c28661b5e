# The planner's search

**Problem.** The example must be short, and good enough that losing its progress would matter.

**Choice.** String removals with greedy reinsertion under annealing. It has one kind of move and never
reverses a stretch, so one-way distances and limits on a route's length need no further cases. No
other algorithm was built.

The paper's fixed temperatures suit one scale of coordinates, while costs here run from 379 to 336,915.
So they are shares of the median leg of the first plan. Gaps to the best known after 1,000,000
iterations with seed 1, one run each; the five instances of up to 100 customers reached it in all three:

| First and last temperature | Loggi-n401-k23 | X-n502-k39 | X-n1001-k43 |
|---|--:|--:|--:|
| 3, 0.03 | 0.09% | 0.16% | 1.67% |
| 1, 0.02 (kept) | 0.23% | 0.18% | 1.72% |
| 0.3, 0.01 | 0.39% | 0.14% | 1.35% |

The first guess is not the best on any of them, but no setting wins everywhere and one seed cannot
separate them, so it stayed.

The clock is read once in 500,000 iterations × nodes, because under Perdure each reading is a trapped
call that goes into the log.

## Forbidden arcs

A matrix may forbid most arcs with a large weight. The planner refused such a job with a `DISTANCE`, because a
round trip to one stop alone was too long. 192 generated jobs had a planted plan of 1 or 3 routes through 8, 20 or 60
nodes, some with two more allowed arcs from each node. With 150,000 iterations each:

| Search | No plan, or one with a forbidden arc |
|---|--:|
| Shortest paths for the refusal, and overtime as a cost to pass through | 50 |
| Also a start from savings, and a temperature set by the forbidden arc while there is one (kept) | 18 |

The first could not split one long route into three. The 18 all have 60 nodes and further arcs, where finding any
plan is a Hamiltonian path problem. The eight CVRPLIB instances cost the same as before, at 20,000 iterations.

## Matrices that forbid most arcs

192 jobs were generated around a hidden plan: 12 to 100 nodes, 1 or 4 vehicles, 0.5 to 2 further arcs for each node, one-way or
two-way, with limits that were tight or doubled. Each had one second, on a busy machine.

| Search | Jobs with no plan |
|---|--:|
| Ruin and recreate, from savings | 56 |
| The same, taking turns with backtracking over arcs until a plan is found | 2 |

The problem contains the Hamiltonian circuit, so no search finds every plan in time. A job with none is therefore set aside, where it
used to be acknowledged as rejected.
