# A resume mixed two versions of mounted code in silence

**How it showed.** Two modules on a mount were replaced in an outage. The job had imported one, then imported the other, and charged 12 cents in place of 1,200. Nothing reported it.

**Found by.** An outside tester of the known issues.

**Cause.** Only [the host's files](../changed-host-files.md) were checked at a resume.

**Fix.** The list of loaded files also has the code that the program opened on mounts, and the node asks their servers about it (`process/pins/mounted_code_check.h`). As for the host's, the program runs on, and `inspect` and `events` name the files.

**Test.** `test_mounted_modules_that_were_replaced_in_an_outage_are_reported`.

**Cost.** One read on the server for each such file after a resume, one at a time. The resume does not wait. Each answered `open` or `stat` on a mount has its request decoded.
Code is known by its ending, and is forgotten once the folder through which it was opened is closed.

**Failed attempts.** Rejected: checking every mounted file that was read, since data there is meant to change.

**Still open.** The mix itself is not stopped, and `resume-mixes-two-versions-of-code` shows it. The old version of a module that was never opened is nowhere, so the only other outcomes are to fail the import or park the process.
Either would stop each Python job that imports lazily after an update of the standard library, which on Linux runs on. Neither was built. `--bundle` keeps one version.
