# An upgrade from another folder ran the old folder's script

**How it showed.** On a personal site, `upgrade -- python3 a.py` in a new release's folder gave 0, and the process ran the old folder's `a.py`.

**Found by.** A tester of the operator's tools.

**Cause.** A process keeps its working folder, though `run` takes the current one.

**Fix.** There, the command refuses an argument that names a file in the current folder and another in the process's.

**Test.** `test_a_name_that_means_another_file_in_the_working_folder_is_refused`, which failed before.

**Cost.** One more request for each process, if an argument names a file here. It does not see a name inside a word, as in `sh -c` or `python3 -m`.

**Failed attempts.** None. To move the process to the new folder would move its data files too.

**Second reader.** Upgrades from the process's folder, through a link to it, and by a whole path were accepted. One from another folder was refused, also if only a data file's name was relative.

**Later.** An outside tester showed it with `sh -c`. The command now also looks at the words inside each argument, and at Python's modules of those names. Both are in the test, and failed before.
For code that no word names, it says where the process's folder is whenever that is not the current one.
