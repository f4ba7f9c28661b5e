# An exception that a Python program kept hid a message

**How it showed.** A handler raised just after a `dequeue` or `take` had started its call, and the program kept the exception. The message stayed hidden until the process ended.

**Found by.** An earlier tester. It was a known issue.

**Cause.** Between the call's start and its wait, only the call's finalizer could give it back, and the exception's frames kept it alive.

**Fix.** The call is made first, and then started and awaited within one `try`, which closes it.

**Test.** `test_a_handler_may_raise_wherever_python_runs_one`, which now keeps each exception, and `kept-exception-hides-a-message`.

**Cost.** None.
