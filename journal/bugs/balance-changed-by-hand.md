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

**Second reader.** Six programs made 9,000 calls on PostgreSQL, with absent accounts, overdrafts and awkward names. The check
never fired falsely. After a change with `psql`, the next `ledger balance` gave the new amount.
