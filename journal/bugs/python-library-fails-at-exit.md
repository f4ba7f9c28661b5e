# A Python program that ended on a node of release 0.1.0 lost the message that it had fetched ahead

**How it showed.** It had an unread `start_dequeue()` in a global, and ended normally. The queue was then empty.

**Found by.** A second reader of [the fix that brought it](handler-at-a-dequeues-return.md).

**Cause.** On such a node the library enqueues the message again, from a finalizer. `Handle.under` used `copy.copy`, which imports a module, and that fails as the interpreter ends.

**Fix.** `under` builds the handle itself.

**Test.** `test_a_finalizer_can_use_the_library_as_the_interpreter_ends`. The finder's script passes against a node of release 0.1.0.

**Cost.** None.

**Failed attempts.** None.

**Second reader.** None yet.
