# A removed fleet ran again

**How it showed.** A file was applied while one long job held up `fleet rm`. The stopped members started again with the removed release. If that had been waiting at its canary, the removal had even made it the proven one.

**Found by.** A tester of release 0.4.0.

**Cause.** A removal passed the canaries, so that the rollout would end, and an apply revived the note with all its revisions.

**Fix.** A removal ends a rollout with no verdict. An apply during it begins a new fleet with a new ID, and members that bear another ID still stop at their points before they get its release.
A `fleet rm` or `scale` that is sent again checks that ID too, so it cannot reach a later fleet of the name.

**Test.** The model, `test_a_removal_is_final_though_the_name_is_applied_again_before_it_is_over`, `removed-fleet-runs-again` and `removal-proves-a-bad-release`.

**Cost.** None.

**Failed attempts.** To refuse the apply was weighed. But one worker with no upgrade point would then bar the very file that mends it.
