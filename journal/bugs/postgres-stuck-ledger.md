# A ledger in PostgreSQL locked itself out, stopped under a publication, or spoiled its restore

**How it showed.** After a power cut, six ledgers could not connect because their own dead sessions held the places.
`CREATE PUBLICATION ... FOR ALL TABLES` failed every commit. A ledger that met an empty database made its tables there,
and the dump could then not be restored.

**Found by.** The review of release 0.1.0.

**Cause.** A start ended only those earlier sessions that were in a transaction, and PostgreSQL probes an idle one after
two hours. `kit_owner` had no replica identity. The server took over before it asked whether the data was there.

**Fix.** A start ends all of the server's earlier sessions, and each session asks to be probed after 10 s. A start gives
`kit_owner` its whole row as its identity. An empty database, in Redis too, is refused untouched if the server has
served, or the name service has ever bound its name.

**Test.** `LaterPostgres.AnIdleSessionOfAnEarlierServerIsEnded`, `LaterPostgres.ALedgerGoesOnOnceItsTablesArePublished`
and `TwoSites.ADatabaseThatIsRefusedAsEmptyIsLeftEmpty`. All failed without the fix. The probes have no test of their
own.

**Cost.** A server's first start makes its tables only once the name service answers. The first start on older data
takes a brief exclusive lock on `kit_owner`.

**Second reader.** Three ledgers shared a role, under a publication that was made first. They served, also after their
sessions were ended. An emptied database was left empty, and took its dump. A rebind on a dropped schema worked. The
probes were not tried.
