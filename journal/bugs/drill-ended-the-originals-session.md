# A restored copy ended the original's session

**How it showed.** A backup was restored beside its running site, and its proxy rebound. The original's client lost its connection.

**Found by.** An outside tester who ran ordinary clients.

**Cause.** The copy has the same notes, so it ended the same backend.

**Fix.** A backend is noted with its site's ID, and each rebuild adds a row for its own. Another site's backend is waited for, for 60 s, and never ended.

**Test.** `ProxyRebuilds.ARestoredSiteLeavesTheOriginalsSessionAlone`.

**Cost.** After a real disaster a session may wait 30 s for PostgreSQL's keepalives. If the original has no backend just then, whichever commits first keeps the session.

**Failed attempts.** None was built. A new session ID for the copy would have let both commit the same work.
