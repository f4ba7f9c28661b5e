# A child was told that its parent's transfer had been refused

**How it showed.** A program started a transfer and forked, and the child waited for it. It got `ENOENT`, which means "no such account", though the money had moved.

**Found by.** A tester of the clients.

**Cause.** `perdure_finish` gives `ENOENT` for another process's call, and both wrappers passed that on as the server's refusal.

**Fix.** They give `ECHILD` with `effect_unknown`. The parent still gets the outcome.

**Test.** `test_a_child_is_not_told_that_its_parents_call_was_refused` and `Call.AChildIsNotToldThatItsParentsCallWasRefused`, in `tests/wrapper`. Both failed before the fix.

**Cost.** None.

**Failed attempts.** None.

**Second reader.** In Python a child got `ECHILD` with `effect_unknown` for an inherited transfer and take, and closing them took nothing from the parent. An unknown account still gave `ENOENT`.
