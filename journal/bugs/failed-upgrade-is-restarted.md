# A program that had failed its upgrade was restarted, and the rollout went on

**How it showed.** With `--restart on-failure`, a bad new program spoiled one job after another. `upgrade --batch 1` took each one's back-off for a pause, and gave the program to the whole fleet.

**Found by.** An outside tester of the client libraries.

**Cause.** The restart policy spared only a program that was still watched, and a restart dropped the upgrade's record.

**Fix.** A program whose exit has failed its upgrade is not restarted by itself. A restart keeps the record of a finished upgrade, so the command learns its outcome however soon the process ends.

**Test.** `test_a_program_that_fails_its_watch_after_a_change_is_not_restarted`.

**Cost.** None.

**Failed attempts.** None.
