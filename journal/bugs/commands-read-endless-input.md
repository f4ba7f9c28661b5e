# `enqueue` read endless input, and a smaller `--count` looked like a scale-down

**How it showed.** `cat /dev/zero | perdure queue enqueue jobs -` ended with `bad_alloc`. `run --count 3`, after `--count 6`, printed three names and gave 0 while six ran.

**Cause.** The limit of a message was checked only once all input had been read. `site.toml` was limited by its size, which a device or a pipe does not have. `run` looks only at its own names.

**Fix.** `read_within` stops at a limit, for messages, lists, `site.toml`, keys and URLs' files. All lines of a list are checked before the first is sent. `run --count` surveys the names of its
stem, and says which it leaves. To end them instead would kill work that the user never named.

**Cost.** One survey of the nodes for each `run --count`. Not measured.

**Test.** `test_input_that_never_ends_or_is_too_long_is_refused_and_adds_nothing` and `test_a_smaller_count_names_the_processes_that_it_leaves`.
