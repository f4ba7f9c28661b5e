# `apply --wait` did not wait for the upgrades that it tried again

**How it showed.** On a degraded fleet, an apply of the unchanged file gave 0 while a member still ran the old release.

**Found by.** A tester of release 0.4.0.

**Cause.** The command looked only at the rollout's phase, which a new try leaves at done.

**Fix.** It also waits until no member is pending.

**Test.** `test_an_apply_that_tries_a_failed_upgrade_again_waits_for_it`, and `apply-wait-returns-before-its-retry`.

**Cost.** None.

**Failed attempts.** None.
