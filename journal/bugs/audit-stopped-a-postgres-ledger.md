# One account's entries stopped a PostgreSQL ledger

**How it showed.** A search in 700,000 entries of one payer read the whole table. The ledger gave up after 10 s, and the call was sent again without end.

**Found by.** An outside tester of large and old data.

**Cause.** With few distinct payers, the generic plan walked the primary key and filtered.

**Fix.** The queries ask for a range of pairs in order, which only the right index gives. Bitmap scans are off too.

**Test.** `Postgres.OneAccountsOrProcesssEntriesAreFoundWithoutReadingTheOthers`.

**Cost.** None.

**Failed attempts.** None.
