# A part that hung stayed so, and a server did not stop while its database was silent

**How it showed.** One node in about 6,000 starts once stopped answering. Outside systemd, a part whose loop stood still only logged its stacks, for ever.
And a ledger whose commit waited for a lock in PostgreSQL ignored SIGTERM for 10 s. One whose batch never ended ignored it for good.

**Found by.** Runs of earlier releases, and review. Both were known issues of release 0.4.0.

**Cause.** The watchdog aborted only if something would start the part again. A small batch runs on the loop, which is also where a signal is acted on.

**Fix.** After 60 s, a part with no supervisor runs its own command again in the same process, which to everybody else is a crash and a restart. After SIGTERM or SIGINT the watchdog ends a server itself:
after 3 s if its data is in a database, and otherwise after 30 s. Neither counts time in which some thread waits for a disk.

**Test.** `Diagnosis.WithNoSupervisorItStartsOverAsTheSameProcess`, `APartThatIsToldToStopDoesNotWaitForEver` and `silent-database-holds-up-a-stop`.

**Cost.** A node that has started over has its old programs as zombies until it ends.

**Failed attempts.** The limit on a stop was first set by the loop's task for the signal. That task never ran, since the batch held the loop.

**What stays.** The cause of that one hang is still unknown. In 12,856 starts of nodes after SIGKILL, eight at a time on one core of a busy host, none hung, and no `up` took over 1.8 s.
A pinned storage server's start still waits for a frozen server that writes under one of its locks. Without that wait, the write could land after the lock had passed on.
