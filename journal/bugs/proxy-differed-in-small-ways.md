# Small differences from a direct connection

**How it showed.** An Execute of a dropped `COMMIT` portal committed. `DECLARE` in a pipeline succeeded outside a block. A CopyFail forbade the redo. A failed login always gave 08004. `CREATE SCHEMA` before `SET TRANSACTION READ ONLY` had no record,
and an advisory lock that was held both ways was dropped in silence. By reading, `options` in the URL and a `NOTIFY` in a rule were ignored.

**Found by.** An outside tester of the proxy, as a lead.

**Cause.** Each was a case that the relay had not foreseen.

**Fix.** Each now does as PostgreSQL does, or is refused. Seeded random sessions are compared with direct ones, with and without faults.

**Test.** `ProxyRandom`, `Proxy.ALoginThatFailsHasPostgresOwnCode` and `Proxy.RefusesByNameWhatCannotBeRebuiltAndCommitsNothingOfIt`.

**Cost.** A round trip for a Query that follows an unnamed statement.

**Failed attempts.** The generator first set time zones such as 0.39 hours. PostgreSQL cannot read back its own name for an offset with seconds, so the rebuild ends with that error. It now sets whole hours.
