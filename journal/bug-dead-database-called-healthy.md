# An idle server's dead database is called healthy

**How it showed.** Redis was killed under a queue server that had no calls. For 20 s `status` called the site healthy. The first call made the server notice. No data is at risk.

**Found by.** A tester of the operator's tools.

**Cause.** A server touches its connection only for a batch, and an idle one runs none.

**Still open.** `tests/known_issues/dead-database-called-healthy.sh` shows it. No fix was tried. One would need a timed probe that commits nothing, in both databases' back ends.
