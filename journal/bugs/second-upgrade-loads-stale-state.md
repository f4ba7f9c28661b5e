# An upgrade loaded the state that was saved for an earlier one

**How it showed.** A solver saved its state when an upgrade was wanted, and that upgrade was undone. The next replaced it inside a `take`, 16 rounds later, and those rounds were done again.

**Found by.** An outside tester of the operator's tools.

**Cause.** A wait in `take` counted as the latest point, whichever upgrade that had been prepared for.

**Fix.** A point that follows a true `upgrade_wanted()` counts only while the program stands there.

**Test.** `test_a_point_that_was_prepared_for_an_undone_upgrade_does_not_serve_the_next`.

**Cost.** After an undone upgrade, such a program must come to a point again.

**Failed attempts.** None. To end the point at a false `upgrade_wanted()` would have missed a program that goes straight into its `take`.
