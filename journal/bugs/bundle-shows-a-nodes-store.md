# A bundle showed a node's store

**How it showed.** `--bundle site/node-0` was refused, but `--bundle site/node-0/store` was uploaded.

**Found by.** An outside tester of the rights.

**Cause.** Only the bundle's own folder was checked.

**Fix.** Each folder on its real path is.

**Test.** `test_backups_and_copies_of_a_site_are_hidden_wherever_they_are`.

**Cost.** None.

**Failed attempts.** None.
