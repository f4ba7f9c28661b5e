# `--connect` granted a whole ledger

**How it showed.** `run --connect 5432=ledger-0` was accepted.

**Found by.** An outside tester of the rights.

**Cause.** The option grants its server, and nothing checked the kind.

**Fix.** `run` refuses a server that `site.toml` lists as another kind.

**Test.** `test_a_connection_grants_no_server_but_a_proxy`.

**Cost.** None.

**Failed attempts.** None.
