# A failed upgrade was not undone after a step that changed nothing

**How it showed.** A new program opened its existing log with `open(path, "a")`, wrote nothing and failed. The old program did not come back.
The same went for a `mkdir` of a folder that was there, and the removal of a file that was not.

**Found by.** The review of release 0.1.0, and by reading for the others.

**Cause.** The old program must be gone before a change leaves the node. So every request that might change something ended the trial.

**Fix.** A program on trial first opens without `O_CREAT`, or looks at the path, and asks for the change only if there is one to make.
Whether it is on trial is logged, so that a replay makes the same calls.

**Test.** `test_only_a_step_that_changes_a_mount_keeps_the_old_program_away`.

**Cost.** One more call for each of these until the first change. After that, a log entry for each, in a program that an upgrade has started.
Any other write that its server refuses, such as a transfer, still counts as a change.

**Failed attempts.** None.

**Second reader.** A tester made 150 opens, `mkdir`s, `symlink`s and removals, on links, folders and missing paths, in an upgraded program and in a plain one. The results were
the same. A failed upgrade was undone after two crashes during its watch, and new programs got the old one's `flock`, record lock and lease. But `F_GETLK` after an open with `O_CREAT`
showed the old program's lock, so a program that checks its pid file failed each upgrade, which had passed before. A `link` to a name that exists still counted as a change.
The query now ends the trial (`test_the_new_program_does_not_find_the_old_ones_lock`).

**More refusals.** A program on trial now also looks before it renames or links, and before it makes a name in a folder that is missing or closed to it. Six new cases of the test failed before.
A refusal by a ledger or another server stays open (`refused-transfer-bars-an-upgrades-undoing`). To keep the old checkpoint until the answer was considered, and not built: the old program's leases, locks and jobs must be let go before the write is tried, and it could not have them back.
