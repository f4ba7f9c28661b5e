# A rebuild that failed hid a commit's outcome

**How it showed.** With a synchronous standby, a session ran a `SELECT` and an `INSERT`, and PostgreSQL crashed during that commit. The commit stood, but the client got only the 08006 of readers. One that connected again and repeated its work inserted twice.

**Found by.** A tester of release 0.4.0.

**Cause.** The rebuild checked what the session had read before it looked up the open commit. Every other failure of a rebuild hid the outcome too: defaults or settings that could not be restored, a refused row in the record, and a host that denies `pg_terminate_backend`.
Some of those came after the commit's reply, but before ReadyForQuery, which drivers report as a failed request.

**Fix.** The commit is looked up first, and one that stands proves that nothing was lost. After any other failure the proxy looks it up on a plain connection, finishes the request, and only then ends the session, with an error that gives the outcome.
If the row that waits for a synchronous standby is refused, the reply waits until it is taken. Where the old backend may not be ended, the proxy waits for it to end.

**Test.** `ProxyOutcomes`, and `commit-after-a-read-has-no-outcome`.

**Cost.** Three more queries in a rebuild that has an open commit. The outcome stays unknown if the login is refused for 60 s, or the record has another count, and the error now says so.

**Failed attempts.** None.
