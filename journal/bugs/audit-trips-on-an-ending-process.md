# The audit tripped on a process that was ending

**How it showed.** `test_each_promise_holds_through_faults_and_fails_on_a_spoiled_record` failed once, in its tear-down, with `ProcessLookupError` for `/proc/13114/fd`.

**Found by.** A full run of the tests on a busy machine.

**Cause.** Two helpers of the audit searched `/proc` with `Path.glob`, which examines each entry itself, and does not expect `ESRCH` from one that is ending. That was outside their handlers.

**Fix.** They list `/proc`, and touch each entry only inside the handler. No limit, load or judgement has changed.

**Test.** The same test. The race was not reproduced.
