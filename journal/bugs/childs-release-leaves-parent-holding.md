# A child's release left its parent holding the lease

**How it showed.** A forked child called `release()` on an inherited lease, and a rival acquired it. The parent still said `held()`, in Python and C++.
So did a child that had renewed it, after its parent's release, and the original of a pickled copy. Calls `under` the lease were refused, so only the belief was wrong.

**Found by.** A second reader of [an earlier fix](released-lease-is-still-held.md).

**Cause.** Each copy kept for itself whether the lease had ended.

**Fix.** That flag is in shared memory, and is set before the release is sent. A page serves about 4,000 leases, and goes with the last of them.
A pickled copy finds its page by a key. In a process that lacks the page it is never held, and its `release()` gives `EPERM`.

**Test.** `Lease.AChildsReleaseEndsItInItsParent`, `Lease.AParentsReleaseEndsItInAChildThatHasRenewedIt`, and four cases in `tests/wrapper/cases.py`. Each failed before.

**Cost.** A program that has acquired a lease keeps one shared page. A C++ program must be built again.
A pool's worker that was forked before the first lease cannot release one that is sent to it. A bare `PERDURE_OP_LEASE_RELEASE` tells no copy.

**What the fix broke.** A tester found that a child's write to an absent server then held up its parent on another, since a process with shared memory may tell others of its writes.
The page is now mapped with `PERDURE_MAP_LEASES`, and does not count (`WriteBehind.TheMemoryOfLeasesTellsOfNoWrite`, and the tester's case, which both failed before).

**Failed attempts.** None was built. To refuse a child's release would leave a child that has taken the work over with no way to end it.

**Second reader.** In Python, after two crashes and a checkpoint, a child's release and a pickled copy's each ended that lease in the parent and no other, also with `--parallel`.
Without that option, 4,200 refused acquisitions then disturbed no lease. C++ and the stalled parent were not tried.
