# A forked child's exit released its parent's lease

**How it showed.** Inside `with Lease.acquire(...)`, the holder forked a helper that ended with `sys.exit`. A rival then got the lease, and `held()` was true in both.
C++ did the same when a child left the lease's scope. Release 0.1.0 has it too.

**Found by.** A tester of the clients.

**Cause.** The child unwound through its copy of the lease, and the server sees one process.

**Fix.** The destructor releases only in the process that acquired the lease, and the end of a `with` block only in the one that entered it. `release()` works in any.

**Test.** `test_a_child_that_leaves_the_block_does_not_release_the_lease` and `Lease.AChildThatLeavesItsScopeDoesNotReleaseIt`, in `tests/wrapper`.

**Cost.** A child that takes the work over must call `release()`, or else the lease lasts until its term ends or its handle closes.

**Failed attempts.** None.

**Second reader.** A tester had a Python child exit inside the block, and a C++ child assign over an inherited lease after a crash. The parents kept their leases. The child's own lease, and one that another thread destroyed, were released.
