# A kill or a replacement dropped private files in silence

**How it showed.** In three cases the command gave 0, and `leftovers` said that the job had left no files:

- Release 0.3.0 had paused the job, and the new release killed it.
- The job wrote its first private file, its node crashed, and it was killed while it resumed.
- `run --replace` ended it.

**Found by.** An outside tester of the latest changes.

**Cause.** A process with no life is restored for its files only if its checkpoint says that it has any. Older checkpoints do not say, and none knows of what came after it. A replacement took over only the journals.

**Fix.** The node also restores a process whose checkpoint does not say, or whose log goes on past it. A replacement takes over the archives of a process that was killed, as a restart does.
At first it took those of a finished job too, and a tester of the fix got Monday's results among Tuesday's.
Then it took only a killed one's, and another tester lost them to a replacement that died of a typo. Now only an exit with 0 drops them (`test_a_failed_replacement_hands_them_on`).
Where the files cannot be had, the reason of the process's end now says so.

**Test.** `test_a_kill_keeps_those_that_only_the_log_knows_of`, `test_a_replacement_keeps_those_of_a_process_that_it_ends` and `test_the_kill_of_a_process_that_it_paused_looks_for_private_files`. All failed before.
On a CPU that cannot restore the stored sites, the last checks only the reason. The tester's script passed on a site that 0.3.0 had just made.

**Cost.** Such a kill takes as long as the restore and replay, up to 20 s, and the process keeps its locks and jobs until then.

**Open in 0.3.1, and [fixed since](../packing-after-a-kill.md).** The files are lost if the process cannot be restored, and the latest are if its replay takes over 20 s: `kill-in-a-long-replay-drops-new-files`. A kill must end, and a replay may wait for a server for ever.
A process that is not known to have files is restored only if it fits in its node's memory, since an operator may be killing a fleet because that does not.

**Failed attempts.** That script first showed a false error: `kill` said that a healthy server "does not answer". Its 9 s for the servers were counted from the command's arrival, so the replay had used them up. They now count from the process's end.
The script's set-up fails without that, and it has no quicker test.
