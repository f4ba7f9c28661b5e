# `held()` stayed true after a rebind

**How it showed.** A server was rebound to an empty folder. The holder's `renew()` failed with `ESTALE`, and `held()` stayed true for the rest of the term. Calls under the lease were refused, so only the belief was wrong.

**Found by.** A tester, in Python. The C++ library had it too. The C library keeps no view of a lease.

**Cause.** Only `ENOLCK` marked a lease as ended.

**Fix.** `ESTALE` from a renewal does too, since the handle is then void for good. Later renewals give `ENOLCK`, as for any ended lease.

**Test.** `test_a_lease_is_not_held_once_a_renewal_has_met_a_rebind`. Both languages failed before.

**Cost.** None.

**What remains.** `held()` asks no server, so it is true between the rebind and the next renewal. The new data knows of no old lease, so it could honour them only by granting none for the longest term, which is 24 hours.
