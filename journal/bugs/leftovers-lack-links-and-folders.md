# Leftovers lacked links, empty files and the modes of folders

**How it showed.** A link and an empty marker file were missing from `perdure leftovers`. A token in a folder from `mktemp -d` was open to other users after `tar x`.

**Found by.** Outside testers of the clients and of the rights.

**Cause.** The archive had only regular files with bytes.

**Fix.** It has every file, link and folder, sorted by path. Folders alone still make no archive.

**Test.** `test_links_empty_files_and_the_modes_of_folders_are_kept`. It fails on release 0.3.0.

**Cost.** A job that leaves only an empty file now has leftovers, and says so.

**Failed attempts.** None.
