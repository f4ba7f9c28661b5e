# A reset of Redis's statistics hid that its log was not yet in use

**How it showed.** By reading, and then in a test: after `appendonly no`, `appendonly yes` and `CONFIG RESETSTAT`, an
enqueue was confirmed during the first rewrite, when Redis keeps no write.

**Found by.** A reading of the check of Redis's log.

**Cause.** Such a rewrite is told from an ordinary one by Redis's count of `CONFIG SET`, which the reset wipes.

**Fix.** A reset counts as a change of settings, and so does a fall in the count of all commands.

**Test.** `LaterRedis.ALogThatWasSwitchedOnAgainIsWaitedForThoughTheStatisticsWereReset`, which failed without the fix.

**Cost.** Each commit reads one more section of `INFO`; not measured. A server that starts during a rewrite waits for it
if the statistics were ever reset.

**Second reader.** Switched the log off and on twice, with resets before and after. Both times an enqueue waited during
the rewrite. One succeeded afterwards.
