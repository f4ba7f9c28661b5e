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
