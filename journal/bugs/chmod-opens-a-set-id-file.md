# `chmod` opened a real set-ID file to everybody

**How it showed.** On root's site, a program's `chmod 6777` of an existing set-ID file left it really set-ID, and writable by all.

**Found by.** An outside tester of the rights.

**Cause.** A bit that the file already had was always kept.

**Fix.** If the mode gives other users a new right, the bits are only shown to callers.

**Test.** `Rights.ARealSetIdFileIsNotOpenedToMoreUsers`.

**Cost.** None.

**Failed attempts.** None.
