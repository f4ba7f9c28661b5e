# A pattern in brackets meant another process

**How it showed.** `rm --purge '[12]'` erased process `12`, and left `1` and `2`.

**Found by.** A tester of the operator's tools.

**Cause.** The parser reads a value in brackets as a list, for every option that takes several.

**Fix.** A word's last bracket is hidden from the parser, and each option's first check shows it again.

**Test.** `test_a_pattern_in_brackets_is_no_list`.

**Cost.** None.

**Failed attempts.** None.

**Second reader.** Put brackets in a program's words, variables, grants, messages, accounts, a memo, file names and patterns.
Each came through as typed.
