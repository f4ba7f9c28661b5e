# `ledger entries` showed different keys as the same

**How it showed.** Two transfers had keys and memos in Latin-1, and `--json` showed both with the same replacement character.

**Found by.** An outside tester of the client libraries.

**Cause.** JSON holds only text.

**Fix.** A key, memo or account that is not UTF-8 is also given in hex, as `key_hex`, `memo_hex`, `from_hex` or `to_hex`.

**Test.** `Ledger.EntriesGiveInHexWhatIsNotText`.

**Cost.** None.

**Failed attempts.** None.
