# A repeated `run` was refused if release 0.1.0 had begun its process

**How it showed.** On a personal site, the same command was refused as "another program", where it should have joined the process.

**Found by.** A tester of the operator's tools.

**Cause.** `run` there now mounts `/tmp` and `/var/tmp`, so the two Specs differed.

**Fix.** The comparison leaves those mounts out.

**Test.** `test_a_run_repeats_one_that_was_started_without_those_mounts`, which failed before.

**Cost.** None seen.

**Failed attempts.** None.

**Second reader.** A process that release 0.1.0 itself had begun was joined by the same command. Another argument or another mount was still refused.
