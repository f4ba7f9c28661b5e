# A failed `run --count` did not say what it had started

**How it showed.** One name was taken. The command started the others, and only advised another `--name`.

**Cause.** It returned at the first refusal, also of an upload.

**Fix.** It says for how many names it failed, and that the others are started. They are not undone, so that a repeat can complete an interrupted command.

**Test.** `test_a_run_of_many_says_that_it_started_the_rest`, which failed before.

**Cost.** None.

**Second reader.** Nobody has tried to break it.
