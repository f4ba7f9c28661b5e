# Undoing a revision applied its lower limits

**How it showed.** A revision set `keep_journals = "1KiB"` with a watch of 120 s. Its canary did one job, and its journal was still whole. `fleet undo`, a mended `apply`
or the canary's own failure then cut it to 4 of 101 writes. A canary that had exited, and so was started and not upgraded, lost its journal at once.

**Found by.** A tester of the operator's tools.

**Cause.** The old limits were kept only while the upgrade's stage was `WATCHED`. Once a canary has changed something, an upgrade that is cut short goes to `FAILED`. A member that is started has no upgrade at all.

**Fix.** `earlier_retention` is in force for as long as it is in the base. Every restart and successor gets it if that keeps more. It goes when an upgrade is `DONE`,
or when the fleet finds that the member has passed its watch or that its release is proven (`fleet::has_passed`).

**Test.** `test_lower_limits_apply_only_once_a_program_has_passed_its_watch`, and the script `undo-in-a-watch-cuts-the-canarys-journal`.

**Cost.** One more record for a member that is started under lower limits. A member of a failed rollout keeps what either revision would, until a rollout succeeds.

**Failed attempts.** None.
