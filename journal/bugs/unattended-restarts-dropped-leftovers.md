# `--restart` and fleets dropped the temporary files of old runs

**How it showed.** Once the leftovers of earlier runs had filled a quarter of `--disk`, each restart or rollout deleted the oldest, and recorded only an event. Commands refused instead.

**Found by.** It was a known issue of release 0.4.0.

**Cause.** It was [a choice](../packing-after-a-kill.md#past-the-room) of progress over those files, which the user had no say in.

**Fix.** The restart or upgrade waits. The process is listed as stuck, and its fleet as degraded. `retain --disk` makes room, and `run --drop-leftovers` or `drop_leftovers = true` gives consent for good.

**Test.** `test_a_restart_after_a_failure_waits_for_room_rather_than_drop_the_oldest` and `test_a_member_waits_rather_than_drop_temporary_files_unless_its_file_allows_that`.

**Cost.** With the default `--disk` and no consent, a program that leaves a file at every run stops after 1,024 runs, or once the files take 2 GiB.

**Failed attempts.** None.
