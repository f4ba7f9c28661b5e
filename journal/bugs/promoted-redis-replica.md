# A promoted Redis replica confirmed writes that it did not keep

**How it showed.** A replica copied its primary and was promoted, with all settings right. An enqueue was confirmed, Redis was killed, and it came back with no keys.

**Found by.** A tester of the clients and databases.

**Cause.** After a full copy Redis starts its log afresh, and keeps nothing until that first rewrite ends. The server waited out only a rewrite that might follow a `CONFIG SET`.

**Fix.** A rewrite is trusted only if this connection has seen the log in use, under the same replication ID.

**Test.** `PromotedRedis` and `LaterRedis.SoIsOneAfterATimeAsAReplica`, which failed without the fix.

**Cost.** A server that connects during an ordinary rewrite waits for its end.

**Failed attempts.** The first fix also waited after any rewrite that had failed.

**Second reader.** Killed an ordinary rewrite, which Redis never tried again, and a restarted queue server waited for good. That was mended, and
`PromotedRedis.ButNotAnOrdinaryOneThatHasFailed` covers it.
It still waited if any `CONFIG SET` had ever run, which that test now has too, and failed with. A first rewrite that fails is scheduled again, as `ThoughAFirstOneThatHasFailedIs` shows.
Another tester ran both finders' scripts after that, and they passed.
