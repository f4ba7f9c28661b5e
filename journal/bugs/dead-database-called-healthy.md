# An idle server's dead database was called healthy

**How it showed.** Redis was killed under a queue server that had no calls. For 20 s `status` called the site healthy. The first call made the server notice. No data is at risk.

**Found by.** A tester of the operator's tools.

**Cause.** A server touches its connection only for a batch, and an idle one runs none.

**Fix.** An idle server whose data is in a database server runs an empty batch every 3 s. That commits nothing, and checks that the server is still the owner, as a read does.

**Test.** `test_status_tells_of_an_idle_servers_dead_database`, which failed without the fix, as did the tester's script.

**Cost.** One read of the database every 3 s. A silent database now blocks an idle server too, for up to 10 s, and one that was fenced ends without a call.

**Failed attempts.** None.

**Second reader.** Killed Redis and PostgreSQL under idle servers, froze and filled Redis, had it rewrite its log, and locked `kit_owner` for 5 s. The servers came back by themselves, and 10 s of probes added no Redis log and no PostgreSQL transaction ID.
Two costs showed. With Redis frozen, `down` took 10 s. An idle ledger now exits if a probe meets a dump that is half restored under it; in five such restores, paused at different steps, it exited in two, and `up` then found every transfer.
