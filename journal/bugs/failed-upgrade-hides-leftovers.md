# An upgrade that was undone hid the job's leftovers

**How it showed.** The new program wrote `/tmp/debug.log` and failed. When the old one later ended, `leftovers | tar x` gave only that file, and not the job's result.

**Found by.** A tester of the operator's tools.

**Cause.** The old process took back all of the new one's streams, its archive too, and its own archive came after that one's end mark.

**Fix.** The failed program's archive is dropped.

**Test.** `test_a_program_that_failed_its_watch_leaves_no_files_among_the_old_ones`.

**Cost.** The private files of a new program that is undone are not kept. Its output is.

**Failed attempts.** None.

**Second reader.** Ran the case again, and the archive held only the job's result. Nothing else was tried.
