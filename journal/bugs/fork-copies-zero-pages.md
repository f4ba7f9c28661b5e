# A fork filled memory that was only read

**How it showed.** Before Linux 6.7, a program that had read a sparse table of 400 MiB got `ENOMEM` from its second fork, under a limit of
512 MiB.

**Found by.** A tester of the core.

**Cause.** That kernel lists the shared page of zeros as the program's own, and each was written into the child.

**Fix.** A fork leaves out anonymous pages of zeros.

**Test.** `test_a_child_is_not_charged_for_pages_that_were_only_read`.

**Cost.** A comparison for each page that a fork copies.

**Failed attempts.** None.
