# A failed upgrade of a process that release 0.1.0 began was not undone

**How it showed.** A worker of 0.1.0 held no message, and its site was upgraded. The worker's own upgrade then brought a program that took a job and exited with 3.
The command said "too late to go back to the old one", and the old program's state was gone.

**Found by.** A reader of the migrations.

**Cause.** A take is a change if the old program holds a message. Release 0.1.0 did not count those, so a process with any handle open in its checkpoint was taken to hold some for good.

**Fix.** When such a process is held at its upgrade point, the node asks its servers for their takers (`HoldingCheck`). If none lists it, and the program has not moved, its count becomes 0 and it is saved again.

**Test.** `test_a_failed_upgrade_is_undone_though_the_old_program_never_counted_its_messages` starts from the site that 0.1.0 stored.

**Cost.** One more checkpoint, and one question to each server, at that upgrade. If a server still runs 0.1.0, has over 4,096 takers or is silent for 5 s, a take counts as a change, as before.

**Failed attempts.** None was built. To count "unknown" as 0 would let the new program's take overtake a message that the old one holds.

**Second reader.** Five workers of 0.1.0 (idle, polling, threaded, parallel, and holding a job) each had an upgrade undone and a second one pass, and each job was paid once. The failed program took no job.
With their ledger away, the first upgrade took 5 to 10 s for four of them, against 0.5 s before.

**Further reader.** Failed upgrades of workers from 0.1.0 (logged, parallel, with a busy thread) were undone unless a job was held, and a cancel, pause, signal or crash beside a frozen queue lost no process.
