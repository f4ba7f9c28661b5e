# A limit on journals dropped the files that a process had left

**How it showed.** With `--keep-journals`, the archive of `/tmp` was gone within seconds. And `leftovers` gave 0 for an archive
that `--disk` had cut short.

**Found by.** A tester of the operator's tools.

**Cause.** Retention took every stream but the output for a journal. The command took the stream's end for the archive's.

**Fix.** Retention passes over that stream. The command follows the archive's headers, and fails unless it reaches the end.

**Test.** `test_a_limit_on_journals_spares_the_files_that_are_left`. `test_an_archive_that_is_cut_short_is_no_success` went when [`--disk` stopped cutting archives](full-output-dropped-the-leftovers.md).

**Cost.** Only `rm` frees the archive's space.

**Failed attempts.** None.

**Second reader.** Left 903 files, some with ` size=` in their paths, under limits on the journals' size and age. `tar`
listed them all. An archive that `--disk` had cut gave status 1, and after `--replace` only the new process's files were
given.
