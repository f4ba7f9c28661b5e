# Dead checkpoints filled the disk of a site that restarts

**How it showed.** Twelve jobs had exited, with a restart after each, and the node still held 332 MiB. On a site that
restarted every few seconds the folder grew without end.

**Found by.** The review of release 0.1.0.

**Cause.** An owner can trim nothing while it needs a record of an earlier one. It copied such records only after 12 s,
and never the last record of the log.

**Fix.** A new owner copies each process forward at its first reclaim, or once it has resumed, unless it has over 256
KiB of log. It asks those for a checkpoint.

**Test.** `tests/e2e/test_dead_checkpoints.py`.

**Cost.** One more base, and up to 256 KiB of log, for each process half a second after a failover or a start. The
effect on a resume was not measured.

**Failed attempts.** The first version also copied a process that was still resuming. With its image rotten on every
replica, that stopped the shard's log.

**Second reader.** Crashed a site 20 times beside exited or idle processes with much output, and its folder stopped
growing. It grew by about 10 MiB a crash beside idle processes with 400 KB of log and `--checkpoint-every 3600`, for
which nothing asks for a checkpoint. A new owner now does.
