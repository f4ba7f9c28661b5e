# A flipped bit in PostgreSQL or Redis was served

**How it showed.** A ledger gave a changed balance, and a queue delivered "pay carrier 900" for 100.

**Found by.** The review of the known issues.

**Cause.** PostgreSQL has no checksums by default, and Redis's append-only file has none.

**Fix.** Accounts and entries have a generated column, so a correction by SQL stays valid. Each field of a queue server has a checksum in a second hash, and each page of completion records has one.
A damaged message is set aside. Other damage stops the server's answers, and is named.

**Test.** `DamagedPostgres`, `DamagedRedis` and `RecordLog.AnyFlippedBitIsDamage`. `tests/e2e/test_stored_databases.py` opens the data of 0.3.0.

**Cost.** The ledger's format is 3, and its first start rewrites both tables. The queues' is 4, with twice the fields to write; what Redis held before stays unchecked. Damage to an index or a row's header is not found.

**Failed attempts.** None was built. Demanding `data_checksums` would have refused most existing databases.
