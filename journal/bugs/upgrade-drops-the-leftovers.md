# An upgrade dropped the old program's temporary files, and said nothing

**How it showed.** A worker made a report with `mkstemp` on a personal site, and was upgraded. The file never reached the host, as it does at an exit.

**Found by.** An outside tester of the operator's tools.

**Cause.** The old image is purged with its private folders.

**Fix.** Only in part: `upgrade` now names the files. They are still dropped, as the manual says of `/tmp`. A SIGKILL from inside the program, as from `timeout`, no longer drops leftovers. `perdure kill` and a restart still do.

**Test.** `test_an_upgrade_names_the_temporary_files_that_it_drops`, `test_one_that_exits_with_137_by_itself_keeps_its_leftovers`.

**Cost.** None.

**Failed attempts.** None was built. To move the files out at the point would change an image that may have to carry on. To do it at the commit needs another life of the old program, beside the new one.
Status 74 would fail every worker that has a scratch file.
