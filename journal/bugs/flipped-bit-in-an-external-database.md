# A flipped bit in PostgreSQL or Redis was served

**How it showed.** A ledger gave a changed balance, and a queue delivered "pay carrier 900" for 100.

**Found by.** The review of the known issues.

**Cause.** PostgreSQL has no checksums by default, and Redis's append-only file has none.

**Fix.** Accounts and entries have a generated column, so a correction by SQL stays valid. Each field of a queue server has a checksum in a second hash, and each page of completion records has one.
A damaged message is set aside. Other damage stops the server's answers, and is named.

**Test.** `DamagedPostgres`, `DamagedRedis` and `RecordLog.AnyFlippedBitIsDamage`. `tests/e2e/test_stored_databases.py` opens the data of 0.3.0.

**Cost.** The ledger's format is 3, and its first start rewrites both tables. The queues' is 4, with twice the fields to write; what Redis held before stays unchecked. Damage to an index or a row's header is not found.

**Failed attempts.** None was built. Demanding `data_checksums` would have refused most existing databases.

## An attempt at indexes and row headers

One bit was flipped in a stopped PostgreSQL 15, in a table like `entries` with 1,000 rows: once in a key in its index, and once in a row's `xmin`. Either way the ledger's lookup by key found no row and gave no error, so a keyed transfer would be made again.
Five guards were tried in SQL. Times are the range of three runs on a million rows, on a busy machine, where today's lookup took under 0.1 ms.

| Guard | Damaged index | Damaged header | Cost |
|---|---|---|---|
| Confirm each miss in a second index | Finds the row | Misses it | A new format, and one more index to write |
| Confirm each miss by reading the table | Finds the row | Misses it | 110 to 133 ms for each new key |
| `amcheck` at each start | Reports it | Passes | 534 to 943 ms, an extension, and blind to later damage |
| Compare the count of entries with the last ID at each start | Passes | Shows it | 217 to 276 ms, and blind to later damage |
| `data_checksums` | Reports it | Reports it | It is set for a whole cluster, at `initdb` or while it is stopped |

Only the last finds both. The ledger cannot turn it on, and demanding it would refuse every cluster that PostgreSQL 15's `initdb` makes by default. So a server now warns in its log when they are off, which is no fix.
A fix is possible but was not built: triggers that keep a second copy of each key and balance in another table, which needs a new format and about doubles the writes.

## Witnesses

**Fix.** [A second table](../unsafe-databases.md) lists each account and key. A batch that has missed one fails if it is listed there, and names it. `status` shows a problem while `data_checksums` are off.

**Test.** `AKeyThatItsIndexHidesMovesNoMoneyAgain`, `NorDoesOneOfAnOlderFormatWhoseRowIsHidden` and `AHiddenAccountIsNotSaidToBeMissing` in `DamagedPostgres`.

**Cost.** The ledger's format is 4, and its first start reads both tables. Each keyed transfer and each new account adds a row, and its batch two statements, in the same round trip. A logical subscriber needs the new table.

**Still open.** Without `data_checksums`, damage can leave an entry out of a listing, or show an old version of an account's row.
