# Under a CPU quota, computing programs starved their node

**How it showed.** A node had a quota of two cores on a host of 32, and 60 programs computed. With no fault, checkpoints got 28 to 37 s old, and a call took 1.2 s.

**Found by.** A tester of release 0.4.0.

**Cause.** The programs ran on all 32 cores, and used each period's 200 ms in its first 6 ms. Linux then throttles the whole cgroup, whatever its threads' priorities.

**Fix.** Each second the node reads its tightest quota, and how many periods were throttled (`guest/host/core_limit.h`). If most were, it binds its programs to fewer cores, down to the quota rounded up. Otherwise it gives them a quarter more, up to all.

| Option | Why not, or why |
|---|---|
| A child cgroup with a smaller quota | A container's cgroup files are usually read-only |
| Bind the programs once, at the start | It misses a quota that is set later. Two containers that chose the same cores would each get half of their quota for good |
| Bind them only while they are throttled | Chosen. A node that stays below its quota is not affected at all |

**Test.** `CoreLimit.*`, and `cpu-limit-starves-the-node`.

**Cost.** One more thread in each node, which reads a few files each second. A sudden load still throttles the node for up to 3 s.

**Failed attempts.** None.
