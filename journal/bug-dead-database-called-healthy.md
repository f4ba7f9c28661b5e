# An idle server's dead database was called healthy

**How it showed.** Redis was killed under a queue server that had no calls. For 20 s `status` called the site healthy. The first call made the server notice. No data is at risk.

**Found by.** A tester of the operator's tools.

**Cause.** A server touches its connection only for a batch, and an idle one runs none.

**Fix.** An idle server whose data is in a database server runs an empty batch every 3 s. That commits nothing, and checks that the server is still the owner, as a read does.

**Test.** `test_status_tells_of_an_idle_servers_dead_database`, which failed without the fix, as did the tester's script.

**Cost.** One read of the database every 3 s. A silent database now blocks an idle server too, for up to 10 s, and one that was fenced ends without a call.

**Failed attempts.** None.

**Second reader.** None yet.
