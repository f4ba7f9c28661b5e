# One clock of running time

**The problem.** Each term had its own idea of time. Call timeouts left out stalls by a `StallWatch`, an upgrade's watch counted its own, and a fleet's `kill_after` left out none, so a freeze of its node used it up.
The `StallWatch` had a fault too. It looked every 250 ms, and took a late look's whole gap for a stall. On a node that was stopped for 0.4 s of every 0.6 s, every look was late, so no time passed, and no take timed out in 70 s.

| Option | Why, or why not |
|---|---|
| A method of `io::Loop` that always watches | A stall cannot be told from a quiet wait without a timer, so every idle part would wake four times a second |
| Count each late gap as a whole period | A freeze would then use up to 250 ms of an allowance, which may be shorter than that. By arithmetic, a node that runs 10 ms in 400 would be charged for 250 |
| A thread of its own, as a server's `FreezeWatch` has | It counts a loop's wait for a core or a disk as running. That is right for a lease, and wrong for a program that cannot run meanwhile |
| **Watch on demand, count 25 ms of a late gap, and look ten times as often for 750 ms after one** | Chosen. Every term ends, and an idle node stays idle |

Each reading also shows that the loop ran then, so the clock never goes back. In the simulator, a loop that runs 200 ms of every 600 is charged between 17 and 23 s for its 20 (`RunningTime.GoesOnInAThrottledLoopAtAboutItsShare`).

A node has one `io::RunningClock`, in `process::Facilities`. A server's volume keeps its own running time, because that must outlast the server.
