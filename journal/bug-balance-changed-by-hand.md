# A ledger contradicted its own table

**How it showed.** A balance was changed with `psql`. The ledger went on reporting the old one, and refused transfers that the new
one covered, until a transfer changed that account.

**Found by.** The review of 0.1.0, from the docs.

**Cause.** Balances are kept in memory, and only those that a batch wrote were compared with the table.

**Fix.** Each batch also sends the balances that it has only read, and the accounts that it took to be absent. If one differs, the
batch fails unanswered, and the next incarnation reads the table.

**Test.** `Postgres.NoAnswerRestsOnABalanceThatWasChangedByHand`, which failed without the fix.

**Cost.** One more statement, in the same round trip, for a batch that reads a balance and does not change it. Not measured.

**Failed attempts.** None.

**Second reader.** Nobody has tried to break it yet.
