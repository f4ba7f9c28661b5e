# A script in a bundle that was named by a link used the node's old modules

**How it showed.** After an upgrade with `--bundle app`, where `app` was a link, the new script imported the node's own old modules, and paid the old rate.

**Found by.** An outside tester of the operator's tools.

**Cause.** The program's path had its links resolved, and the bundle's had not. So the script ran from outside its bundle.

**Fix.** A program that lies in a bundle gets its path within that.

**Test.** `test_a_program_runs_within_a_bundle_that_is_named_by_a_link`. It fails on release 0.3.0.

**Cost.** None.

**Failed attempts.** None.
