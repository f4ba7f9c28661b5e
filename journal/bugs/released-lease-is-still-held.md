# A released lease still said `held()`

**How it showed.** A program released a lease while another thread was renewing it, and a rival acquired it. Both then said `held()`, in 47 to 50 of 50 rounds.
A forked child's copy likewise stayed held after its parent's release. Calls `under` the lease were refused, so only the belief was wrong. Release 0.1.0 has both.

**Found by.** A tester of the clients.

**Cause.** A renewal stored its time over the mark that the release had left. A child trusted the time that it had inherited, and cannot hear of a release.

**Fix.** A lease that has ended stays so. A child's copy is not held until the child renews it, as after a resume.

**Test.** `test_a_renewal_in_flight_does_not_undo_a_release`, `test_a_childs_copy_is_not_held_until_the_child_renews_it` and `Lease.AChildsCopyIsNotHeldUntilTheChildRenewsIt`,
in `tests/wrapper`. Each failed before the fix. The C++ half of the race was changed by reading, and has no test.

**Cost.** One `getpid` for each `held()` and `renew()`. A child must renew before it believes. If parent and child both go on using one lease, neither hears of the other's release until its next renewal.

**Failed attempts.** None. A flag in shared memory would tell both at once, but needs a mapping for each lease, and was not built.

**Second reader.** Threads, pickles, children, grandchildren and a resume all behaved as described, in Python. A child's `release()` left its parent `held()` beside a rival, as under Cost, even if the child had never renewed. [That is mended](childs-release-leaves-parent-holding.md).
