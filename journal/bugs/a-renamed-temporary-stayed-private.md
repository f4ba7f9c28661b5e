# A renamed temporary file stayed private

**How it showed.** A tool wrote `/tmp/report.csv` by `mkstemp` and `rename`, and exited without `close`. The host got `ENOENT` for as long as the job ran, and later updates stayed hidden too.

**Found by.** A tester of release 0.4.0.

**Cause.** Only `sys_close` moved such a file out. A folder that was in use or held a hard link was never marked, nor was a file from `linkat`, and a rename onto the name lost the mark.

**Fix.** A marked file or folder departs when it comes out of use in any way, as a [release](../releases.md). The mark stays with the name. A folder's copy keeps its hard links, and one that can never be copied gives `EXDEV`.

**Test.** `Releases/RenamedTemporary`, three more tests of `releases_test.cc`, and `renamed-temporary-stays-private`.

**Cost.** Renaming a temporary folder that holds a hard link to a file outside it to a name of the host's now gives `EXDEV`. It used to succeed, and hide the folder.

**Failed attempts.** `EXDEV` for every folder with a hard link was built first. An existing test showed that such renames work today, so the links are copied instead.
