# A handler that raised in `wait_or_cancel` dropped a payment's outcome

**How it showed.** A later `wait` gave `EALREADY` with no `effect_unknown`, so the worker released a job that it had paid for.

**Found by.** An outside tester of the client libraries.

**Cause.** Python's `wait_or_cancel` closed the call at any exception.

**Fix.** It closes only a call whose message can go back. Any other is cancelled, and keeps its outcome. `EALREADY` has `effect_unknown` unless the outcome that was given was a refusal.

**Test.** `test_a_handler_that_raises_in_wait_or_cancel_leaves_the_outcome`.

**Cost.** None.

**Failed attempts.** None.
