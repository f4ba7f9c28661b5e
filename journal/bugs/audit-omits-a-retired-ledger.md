# An audit left out a retired ledger without a word

**How it showed.** After a ledger was retired and taken out of site.toml, `ledger entries --process` listed the others' entries as if they were all.

**Found by.** A reading of the code after earlier fixes.

**Cause.** Retired names were dropped from the list of servers.

**Fix.** The command names each such ledger on standard error. A retirement is an accepted loss, so there are no entries to read.

**Test.** `test_an_audit_names_a_retired_ledger_that_it_leaves_out`, which failed before.

**Cost.** The status stays 0. Otherwise no audit could succeed again.

**Failed attempts.** None.

**Second reader.** Retired one of two ledgers. The audit failed and named it while site.toml listed it, and then named it on standard error, also with `--json`.
