# An overfull node stopped older processes for younger ones

**How it showed.** In `no-refusal-past-memory`, ten processes that fit were started just before 50 that did not. On a starved host up to four of the ten then waited for memory, for good, while younger ones ran.
It failed once among all the cases, at a load of 600, and then in two of three runs that shared one core. Three such runs pass with the fix.

**Cause.** A process's age was that of its first checkpoint, and one with no checkpoint counted as the youngest. While starts wait, new processes are saved early, in no fixed order.
So a later process could be saved first, and was the elder from then on. 0.3.1 has the same rule. Nothing was lost.

**Fix.** The first checkpoint records when the process started, by its running time. Until then the node goes by when the process asked for memory.

**Test.** `test_the_youngest_waits_for_memory_and_then_goes_on_where_it_was` now saves the younger process first, and fails without the fix. It used to wait for the elder's checkpoint.
