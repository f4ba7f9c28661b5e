# `kill_after` killed a worker that waited at its upgrade point

**How it showed.** A worker had started a transfer, acknowledged its job and come to its point, where it waited for a ledger that was down. The fleet killed it, and the payment was lost.

**Found by.** A tester of release 0.4.0.

**Cause.** The fleet counted all the time since its request, and ended the process itself, without asking the upgrade where that stood.

**Fix.** The upgrade machine has a phase `held`, in which the input `overdue` does nothing, and the fleet only gives that input. A program is held from when its point counts, so also while it waits for a proxied statement, a peer or its children. That time is not counted.
If the point of a stop then meets an obstacle, such as a pipe that nobody reads, the time counts after all, but only once no write is unanswered.

**Test.** `test_kill_after_spares_a_worker_that_waits_at_its_point_for_a_server`, the model in `tests/fleet`, and `kill-after-drops-writes-at-an-upgrade-point`.

**Cost.** A worker whose server or peer never answers holds a rollout up until somebody kills it. `fleet status` names it.

**Failed attempts.** None.
