# A failed look-up let a change to a mapped file pass

**How it showed.** It was never seen to happen.

**Found by.** A reading of the code.

**Cause.** The check for a shared mapping's guard took any error for a file with no guard. A failed `stat` of a mapped file gave times of zero, so two in a row looked like no change.

**Fix.** A fault of the disk fails the call, and times that cannot be read match no others.

**Test.** None: the tests have no way to fail one look-up and let the next succeed.

**Cost.** None.

**Failed attempts.** None.
