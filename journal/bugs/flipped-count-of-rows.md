# One flipped bit made a ledger pay twice

**How it showed.** In a stopped ledger's `server.db`, a page's count of rows went from 5 to 4. A keyed transfer was made again, and an account was opened afresh.

**Found by.** A tester of the commands' fixes, who varied [the flipped balance](flipped-bit-in-a-ledger.md).

**Cause.** The row vanished whole, and those beside it were sound.

**Fix.** A ledger or a queue server runs SQLite's `quick_check` as it starts, and refuses a database that fails it.

**Test.** `LedgerRot.InThePagesCountOfRows`, which without the fix had the repeat answered.

**Cost.** A start reads the whole database; not measured. So one of over 32 MiB is not checked. Nor is a replicated server's copy, after that [kept ledgers down](slow-disks-kept-servers-down.md).

**Failed attempts.** None.

**Second reader.** Ran the case again, and it passed. Sound databases that 0.1.0 had made were accepted in 81 rounds of kills. No
other damage was tried.
