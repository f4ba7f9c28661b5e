# The patch of `cpuid` changed a program's constants

**How it showed.** On a CPU with no `cpuid` faulting, a program added up a compiled-in table of heights, and printed 475,604 for 6,620.

**Found by.** A tester of the core.

**Cause.** Every executable mapping was searched for the instruction's bytes. Gold, and GNU ld before 2.31, put constants in that segment,
and a repetitive table decodes as ordinary code.

**Fix.** Nothing is patched in a section that the file's own table marks as data.

**Test.** `test_constants_that_look_like_cpuid_are_not_patched`.

**Cost.** On such a host, each mapping of code reads its file's table of sections. An old log that recorded the effects of a wrong patch
diverges, and its process is parked.

**Failed attempts.** None.

**Tables within `.text`.** Those that a symbol names as an object are now left alone too (`test_a_named_table_among_the_code_is_not_patched`). That reads up to 6 MiB of each table of symbols.
To patch only within the unwinding table's functions was rejected, since Go's code has no such table and asks `cpuid`.

**Still open.** Unnamed tables within `.text`, and files with no table of sections, are still judged only by decoding.
