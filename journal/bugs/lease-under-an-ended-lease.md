# A lease that was acquired under another could not be renewed or released once that one ended

**How it showed.** `renew` and `release` failed with `ENOLCK`, and the lease called itself ended. The server held it for the rest of its term, so nobody could acquire it.

**Found by.** A tester of the clients.

**Cause.** The lease kept the handle that it was acquired on, with the other lease's token, and the server refused every call that carried that.

**Fix.** It keeps the handle without the token, in C++ and in Python.

**Test.** `test_a_lease_outlasts_the_one_under_which_it_was_acquired` and `Lease.ItOutlastsTheOneUnderWhichItWasAcquired`, in `tests/wrapper`.

**Cost.** None.

**Failed attempts.** None.

**Second reader.** A tester renewed and released such a lease in C++, after the first had been released and the site had crashed. Both worked.
