# `PRAGMA user_version` stopped a kit server

**How it showed.** A server set it at each start. After its second kill it refused to start, since its log seemed older than its database.

**Found by.** An outside tester of the libraries and the kit.

**Cause.** The kit counts commits in that field, and nothing kept a service from setting it.

**Fix.** A service's attempt fails, with a message that names `declare`.

**Test.** `ServiceSql.MayNotSetTheCountOfCommits`. The tester's server is now refused before it confirms anything, which its script reports
as a failed set-up.

**Cost.** None.

**Failed attempts.** Ignoring the pragma was dropped unbuilt: the service would read back another number, and skip its migrations in
silence.
