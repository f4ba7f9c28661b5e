# Root's program read files as the site's user

**How it showed.** Root started a program on an ordinary user's site. It said that it was `nobody`, and read that user's file of mode 600.

**Found by.** An outside tester of the rights.

**Cause.** Only root can take another user's rights.

**Fix.** A node that cannot checks the bits for other users itself, at each step of a path.

**Test.** `HostQuery.RootsProgramDoesNotGetTheRightsOfAnOrdinaryUsersNode`.

**Cost.** Programs of other users still read with the node's rights, since one account may have different numbers on different machines.

**Failed attempts.** None.
