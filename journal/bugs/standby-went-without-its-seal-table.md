# A standby went without its table of seals

**How it showed.** By reading. A standby that lost `server.db-seals` to a full disk would not notice a stale page from then on.

**Found by.** An outside tester of replicated servers.

**Cause.** Only a server, or a new opening, made the table again.

**Fix.** A standby's flush does too.

**Test.** `CopiesDisks.AStandbyMakesItsTableOfSealsAgainAfterAFullDisk`.

**Cost.** That flush reads the whole database.

**Failed attempts.** None.
