# A fleet's file rewrote decimals

**How it showed.** With `VERSION = 1.10` under `[env]`, the program got `1.1`. In `command`, `3.0` became `3`.

**Cause.** TOML gives a number, which was printed again in its shortest form.

**Fix.** In those two places, a decimal whose printed length differs from what was written is refused, with its line.

**Test.** `test_a_mistake_in_the_file_is_named_with_its_line_and_changes_nothing`.
