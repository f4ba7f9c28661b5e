# One flipped bit gave a false balance

**How it showed.** A bit of a balance was flipped in a stopped ledger's `server.db`. The ledger started, and reported
the new number.

**Found by.** The review of release 0.1.0.

**Cause.** SQLite has no checksums outside its log.

**Fix.** Each account and each entry has a checksum, and a row that fails it stops the server. A search for an account
or a key checks the rows on both sides of where it ends, so a damaged name does not pass for a missing one. Checksums of
whole pages would cover more, but any other SQLite that opened the file could leave them stale.

**Test.** `LedgerRot`, whose four tests failed without the fix.

**Cost.** Up to 9 bytes an entry and 18 an account. A transfer with a new key reads two more entries; not measured. The
first start on the data of 0.1.0 rewrites every account. Its entries stay unchecked, as do the indexes that list entries
by account or process, and the kit's tables.

**Second reader.** Found that a flipped bit in a page's count of rows hid a whole row from the checksums. A keyed
transfer was made again, and an account was opened again with no money.
