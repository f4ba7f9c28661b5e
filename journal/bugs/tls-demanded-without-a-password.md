# A ledger of 0.1.0 could not reach its PostgreSQL after the upgrade

**How it showed.** The outside check's ledger, whose PostgreSQL is on another address and asks for no password, never started.

**Found by.** The outside check.

**Cause.** To keep passwords off the wire, `sslmode` defaulted to `verify-full` beyond loopback, even with no password to keep.

**Fix.** That is the default only where there is a password, a password file, a service entry or an authority's file.
Otherwise it is libpq's own `prefer`, and no password file is read. Redis has the same rule.

**Test.** `PostgresTls.IsNotDemandedWhereNoPasswordIsAtStake`.

**Cost.** Such a connection is as open as it was in 0.1.0, unless its URL says `sslmode=verify-full`.

**Second reader.** Read only, and found no fault.
