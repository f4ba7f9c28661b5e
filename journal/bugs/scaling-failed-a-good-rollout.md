# Scaling failed a good rollout

**How it showed.** A fleet was scaled down and at once up again while its processes were watched. The rollout stopped with "the new program exited with status 137 (another upgrade has taken its place)".

**Cause.** A surplus member's watch is abandoned, which is recorded as a failed upgrade. The request to stop replaces that record at the next review. If the count rose first, the record counted against the rollout.

**Fix.** To a fleet, an abandoned upgrade is none at all, so the member is upgraded again.

**Test.** `test_a_watch_that_scaling_cuts_short_is_no_failure`.
