# Help cut a value's name at its colon

**How it showed.** `perdure token create --help` and the reference gave `--read SERVER`, although the option takes `SERVER:/FOLDER`.

**Found by.** Comparing the reference with the gateway's manual.

**Cause.** The parser appends its checks to a value's name after a colon, so the help cuts the name there. It kept whole only those names that hold `=` or begin with `[`.

**Fix.** A name that holds `:/` is kept whole too.

**Test.** `test_a_values_name_is_whole_though_it_holds_a_colon` now asks for `--read SERVER:/FOLDER`, which the earlier build did not print.
